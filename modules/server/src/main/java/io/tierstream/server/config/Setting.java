package io.tierstream.server.config;

import java.util.function.Function;

/**
 * One row of {@link Settings}.
 *
 * @param defaultDescription the default as the documentation shows it
 * @param defaultFunction computes the default; it may read settings that {@link Settings} declares earlier
 */
public record Setting<T>(
        String name,
        SettingType<T> type,
        String defaultDescription,
        Function<NodeConfig, T> defaultFunction,
        String description) {}
