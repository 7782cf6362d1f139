package io.tierstream.text;

/**
 * A line with its routing key.
 *
 * @param sequence 0 unless there is a sequence field
 */
public record LineEvent(Line line, byte[] key, long sequence) {}
