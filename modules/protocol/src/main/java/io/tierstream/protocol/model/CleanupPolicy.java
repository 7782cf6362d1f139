package io.tierstream.protocol.model;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Kafka's topic setting that decides whether a retention applies. */
public final class CleanupPolicy {
    public static final String SETTING_NAME = "cleanup.policy";

    private CleanupPolicy() {}

    /** {@code policy} is a list of {@code compact} and {@code delete}, or null for the default. */
    public static boolean isExpiring(@Nullable String policy) {
        return policy == null
                || Stream.of(policy.split(",", -1)).map(String::strip).anyMatch("delete"::equals);
    }

    public static boolean isExpiring(Topic topic) {
        return topic.settings().stream()
                .allMatch(setting -> !setting.name().equals(SETTING_NAME) || isExpiring(setting.value()));
    }
}
