package io.tierstream.cli.read;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import org.jspecify.annotations.Nullable;

/** Runs a shell command for each batch, with its lines as standard input. The exit status 0 confirms them. */
public final class CommandOutput extends OutputStream {
    private final String command;
    private @Nullable Process process;

    public CommandOutput(String command) {
        this.command = command;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        if (process == null) {
            process = new ProcessBuilder("sh", "-c", command)
                    .redirectOutput(Redirect.INHERIT)
                    .redirectError(Redirect.INHERIT)
                    .start();
        }
        try {
            process.getOutputStream().write(bytes, offset, length);
            process.getOutputStream().flush();
        } catch (IOException exception) {
            throw new IOException(
                    "--exec='%s' closed its input before the end of a batch, which the next run repeats"
                            .formatted(command),
                    exception);
        }
    }

    /** Ends the input of the command, and returns if it succeeds. */
    void endBatch() throws IOException {
        int exitStatus = waitForExit();
        if (exitStatus != 0) {
            throw new IOException("--exec='%s' exited with status=%d, so the next run repeats its batch"
                    .formatted(command, exitStatus));
        }
    }

    @Override
    public void close() throws IOException {
        waitForExit();
    }

    private int waitForExit() throws IOException {
        Process running = process;
        if (running == null) {
            return 0;
        }
        process = null;
        running.getOutputStream().close();
        try {
            return running.waitFor();
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for --exec='%s'".formatted(command));
        }
    }
}
