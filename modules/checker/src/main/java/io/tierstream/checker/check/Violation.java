package io.tierstream.checker.check;

import io.tierstream.checker.history.Promise;

/** A part of a history that contradicts {@code promise}. */
public record Violation(Promise promise, String description) {}
