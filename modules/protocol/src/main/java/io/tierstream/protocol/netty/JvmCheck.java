package io.tierstream.protocol.netty;

import com.github.luben.zstd.util.Native;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.lang.management.ManagementFactory;
import java.util.function.BooleanSupplier;

/**
 * Refuses a JVM that cannot load zstd, or corrupts data. In JDK 25.0.0 to 25.0.2, G1 can move an array that native code has pinned (JDK-8377811),
 * and zstd pins the arrays of the chunks that nodes write and clients read.
 */
public final class JvmCheck {
    private JvmCheck() {}

    /** Throws {@code INVALID_ARGUMENT} if this JVM is affected. */
    public static void checkRunningJvm() {
        checkJvm(
                Runtime.version(),
                () -> ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .anyMatch(collector -> collector.getName().startsWith("G1")));
        checkZstd();
    }

    /** Its first use could otherwise come much later, under load, and would fail the whole node or client. */
    private static void checkZstd() {
        try {
            Native.load();
        } catch (LinkageError error) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "cannot load zstd's native library; set java.io.tmpdir=%s to a directory that is writable and not mounted noexec: %s"
                            .formatted(System.getProperty("java.io.tmpdir"), error),
                    error);
        }
    }

    /** {@code usesG1} is called only for an affected version, because the management classes are slow to load. */
    static void checkJvm(Runtime.Version version, BooleanSupplier usesG1) {
        if (version.feature() == 25 && version.interim() == 0 && version.update() < 3 && usesG1.getAsBoolean()) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "java.version=%s can corrupt compressed events under the G1 collector (JDK-8377811); use 25.0.3 or later"
                            .formatted(version));
        }
    }
}
