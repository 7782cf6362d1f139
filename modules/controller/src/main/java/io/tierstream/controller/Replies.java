package io.tierstream.controller;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.security.AuditLog;
import java.util.function.Consumer;

/** Passes the failures of a request's steps to its reply. */
final class Replies {
    private Replies() {}

    /** Runs {@code step}, and replies with the {@link TierstreamException} that it throws, if any. */
    static void runOrFail(Consumer<Message> reply, Runnable step) {
        try {
            step.run();
        } catch (TierstreamException exception) {
            reply.accept(Failure.of(exception));
        }
    }

    /** Returns a callback that replies with a failed result, and runs {@code nextStep} after any other. */
    static Consumer<Message> continueOnSuccess(Consumer<Message> reply, Runnable nextStep) {
        return result -> {
            if (result instanceof Failure) {
                reply.accept(result);
            } else {
                runOrFail(reply, nextStep);
            }
        };
    }

    /** Like {@link #continueOnSuccess}, for a command that has made the change of a request, however {@code step} ends. */
    static Consumer<Message> continueAfterChange(AuditLog audit, Consumer<Message> reply, Runnable step) {
        return continueOnSuccess(reply, () -> {
            audit.logChange();
            step.run();
        });
    }
}
