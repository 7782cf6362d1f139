package io.tierstream.protocol.event;

import org.jspecify.annotations.Nullable;

/** A named attribute of an event. Names may repeat, and their order is preserved. */
public record Header(String name, byte @Nullable [] value) {}
