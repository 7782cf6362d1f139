package io.tierstream.text;

/**
 * A non-empty line of the input, without its line end.
 *
 * @param number from 1, counting empty lines too
 */
public record Line(long number, byte[] bytes) {}
