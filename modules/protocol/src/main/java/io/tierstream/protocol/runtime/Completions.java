package io.tierstream.protocol.runtime;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Examines the failures of futures. */
public final class Completions {
    private Completions() {}

    /** Returns {@code failure} without the exception in which a future has wrapped it. */
    public static Throwable unwrapFailure(Throwable failure) {
        boolean wrapped = failure instanceof CompletionException || failure instanceof ExecutionException;
        return wrapped ? Objects.requireNonNullElse(failure.getCause(), failure) : failure;
    }

    public static boolean hasCode(Throwable failure, ErrorCode code) {
        return unwrapFailure(failure) instanceof TierstreamException exception && exception.getCode() == code;
    }
}
