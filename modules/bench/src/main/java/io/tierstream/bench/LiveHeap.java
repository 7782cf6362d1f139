package io.tierstream.bench;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** Measures the reachable heap of a JVM on this machine, which forces a full collection in it. */
public final class LiveHeap {
    private LiveHeap() {}

    public static long measureBytes(ProcessHandle jvm) throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        Process process = new ProcessBuilder(jcmd, String.valueOf(jvm.pid()), "GC.class_histogram")
                .redirectErrorStream(true)
                .start();
        try (InputStream input = process.getInputStream()) {
            String output = new String(input.readAllBytes(), StandardCharsets.UTF_8).strip();
            if (!output.startsWith("Total", output.lastIndexOf('\n') + 1)) {
                throw new IOException("jcmd failed for pid=%d: %s".formatted(jvm.pid(), output));
            }
            return Long.parseLong(output.substring(output.lastIndexOf(' ') + 1));
        }
    }
}
