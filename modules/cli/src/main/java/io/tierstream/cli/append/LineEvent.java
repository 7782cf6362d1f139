package io.tierstream.cli.append;

/**
 * A line with its routing key.
 *
 * @param sequence 0 unless there is a sequence field
 */
record LineEvent(Line line, byte[] key, long sequence) {}
