package io.tierstream.kafka.admin;

import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.rpc.ChangeGuard;
import org.apache.kafka.common.protocol.Errors;

/**
 * Refuses the topics of one request with {@code NOT_CONTROLLER}, after which Kafka's admin client repeats the whole request.
 * Once a topic has passed, that repeat would fail for it, so later refusals are not converted. Confined to its event loop.
 */
final class TopicChangeGuard implements ChangeGuard {
    private final ChangeGuard delegate;
    private boolean anyTopicPassed;

    TopicChangeGuard(ChangeGuard delegate) {
        this.delegate = delegate;
    }

    @Override
    public void checkCaller() {
        runCheck(delegate::checkCaller);
    }

    @Override
    public void checkLookup() {
        runCheck(delegate::checkLookup);
    }

    private void runCheck(Runnable check) {
        try {
            check.run();
        } catch (TierstreamException refusal) {
            throw anyTopicPassed ? refusal : Errors.NOT_CONTROLLER.exception(refusal.getMessage());
        }
        anyTopicPassed = true;
    }
}
