package io.tierstream.protocol.codec;

/** The cause of a failure to decode a version, a type or an enum constant that a later release may have added. */
public final class UnknownValueException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    UnknownValueException(String message) {
        super(message);
    }
}
