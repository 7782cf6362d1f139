package io.tierstream.bench.chaos;

/** The cluster stayed unavailable although its faults allow progress. It ends the run. */
public final class NoProgressException extends Exception {
    private static final long serialVersionUID = 1;

    NoProgressException(String message) {
        super(message);
    }
}
