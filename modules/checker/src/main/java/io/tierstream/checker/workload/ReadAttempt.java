package io.tierstream.checker.workload;

import io.tierstream.checker.history.Interval;
import io.tierstream.checker.history.ReadHistory;
import io.tierstream.checker.history.RunClock;
import io.tierstream.checker.history.Selection;
import io.tierstream.checker.history.StreamHistory;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import org.jspecify.annotations.Nullable;

/** One read, from before the request that determines its first position. Only a read may fail with {@code DATA_EXPIRED}. */
final class ReadAttempt {
    private final ClientContext context;
    private final Selection selection;
    private final long startMicros = RunClock.getMicros();
    private @Nullable ReadHistory read;

    ReadAttempt(ClientContext context, Selection selection) {
        this.context = context;
        this.selection = selection;
    }

    Selection getSelection() {
        return selection;
    }

    /** Adds the read to the stream's history at the first call. */
    ReadHistory getOrAddRead(ReadHistory.Kind kind, Interval opening) {
        if (read == null) {
            read = context.stream().addRead(context.name(), kind, selection, opening);
        }
        return read;
    }

    /** Records a {@code DATA_EXPIRED} for the check of expiry, and returns it as a permitted error. Returns others unchanged. */
    RuntimeException recordExpiry(RuntimeException exception) {
        String code = ErrorCode.DATA_EXPIRED.name();
        boolean isExpiry = (exception instanceof TierstreamException nativeError
                        && nativeError.getCode() == ErrorCode.DATA_EXPIRED)
                || (exception instanceof RequestException requestError
                        && requestError.getCode().equals(code));
        if (!isExpiry) {
            return exception;
        }
        context.stream()
                .recordExpiryError(new StreamHistory.ExpiryError(
                        context.name(), selection, RunClock.getIntervalSince(startMicros), read, exception.toString()));
        return new RequestException(code, true, exception.toString());
    }
}
