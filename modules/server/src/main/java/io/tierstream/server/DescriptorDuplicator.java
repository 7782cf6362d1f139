package io.tierstream.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.function.IntUnaryOperator;

/** Calls {@code dup}, which returns a second descriptor of an open file, or -1. Thread-safe. */
@SuppressWarnings("restricted") // The launcher enables native access.
final class DescriptorDuplicator implements IntUnaryOperator {
    private static final MethodHandle DUP = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("dup"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    @Override
    public int applyAsInt(int descriptor) {
        try {
            return (int) DUP.invokeExact(descriptor);
        } catch (Throwable error) {
            throw new IllegalStateException("cannot call dup", error);
        }
    }
}
