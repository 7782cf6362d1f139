package io.tierstream.cli.append;

/**
 * A non-empty line of the input, without its line end.
 *
 * @param number from 1, counting empty lines too
 */
record Line(long number, byte[] bytes) {}
