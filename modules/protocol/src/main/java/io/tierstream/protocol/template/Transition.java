package io.tierstream.protocol.template;

import io.tierstream.protocol.model.Bytes;

/** The stored part of an {@link Edge}. */
public record Transition(Bytes constant, Edge.Kind kind, int targetState) {}
