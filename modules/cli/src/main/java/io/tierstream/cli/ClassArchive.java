package io.tierstream.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.management.JMException;
import javax.management.JMRuntimeException;
import javax.management.ObjectName;
import org.slf4j.LoggerFactory;

/** Writes the class data sharing archive that {@code bin/tierstream} asks for. See journal/packaging.md. */
final class ClassArchive {
    static final String FILE_PROPERTY = "tierstream.classArchive";

    private ClassArchive() {}

    /**
     * Archives the loaded classes, unless another process is doing so. The JVM renames the file once it is complete. Standard
     * output is discarded from then on, because the JVM reports its progress there.
     */
    static void writeArchive(String fileName) {
        try (var lockFile = FileChannel.open(Path.of(fileName + ".lock"), CREATE, WRITE)) {
            if (lockFile.tryLock() != null && !Files.exists(Path.of(fileName))) {
                System.setOut(new PrintStream(OutputStream.nullOutputStream()));
                ManagementFactory.getPlatformMBeanServer()
                        .invoke(
                                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                                "vmCds",
                                new Object[] {new String[] {"dynamic_dump", '"' + fileName + '"'}},
                                new String[] {String[].class.getName()});
            }
        } catch (IOException | JMException | JMRuntimeException exception) {
            LoggerFactory.getLogger(ClassArchive.class).debug("Cannot write the class archive={}", fileName, exception);
        }
    }
}
