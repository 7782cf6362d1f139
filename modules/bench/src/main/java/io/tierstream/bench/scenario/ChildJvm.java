package io.tierstream.bench.scenario;

import io.tierstream.protocol.codec.RecordCodec;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts JVMs like this one, and exchanges records with them over their standard streams. */
final class ChildJvm {
    private ChildJvm() {}

    /** {@code jvmOptions} override those of this JVM. */
    static Process startProcess(Class<?> mainClass, String... jvmOptions) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of(jvmOptions));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
        return new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    static <T> void writeRecord(OutputStream stream, Class<T> type, T value) throws IOException {
        byte[] bytes = RecordCodec.encodeToArray(type, value);
        var output = new DataOutputStream(stream);
        output.writeInt(bytes.length);
        output.write(bytes);
        output.flush();
    }

    static <T> T readRecord(InputStream stream, Class<T> type) throws IOException {
        var input = new DataInputStream(stream);
        return RecordCodec.decode(type, input.readNBytes(input.readInt()));
    }
}
