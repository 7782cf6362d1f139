package io.tierstream.cli.append;

import io.tierstream.protocol.model.Limits;
import io.tierstream.text.Line;
import io.tierstream.text.LineEvent;
import io.tierstream.text.LineParser;
import io.tierstream.text.LineReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads lines on one thread and parses batches of them in the common pool, because validating JSON is several times
 * slower than appending it. One consumer takes the batches in input order. A line is available as soon as it is complete.
 */
public final class LinePipeline implements AutoCloseable {
    private static final int MAX_QUEUED_BATCH_COUNT = 8;

    private final BlockingQueue<CompletableFuture<Batch>> batches = new ArrayBlockingQueue<>(MAX_QUEUED_BATCH_COUNT);
    private final LineParser parser;
    private final Thread readerThread;

    /**
     * Consecutive events.
     *
     * @param last whether nothing follows {@code events}
     * @param failure what ended the input after {@code events}, if anything did
     */
    record Batch(
            List<LineEvent> events, boolean last, @Nullable IOException failure) {}

    /** Starts reading {@code input}, which the caller closes after the pipeline. */
    public LinePipeline(InputStream input, LineParser parser) {
        this.parser = parser;
        readerThread = Thread.ofPlatform().daemon().name("line-reader").start(() -> {
            try {
                batches.put(readInput(input));
            } catch (InterruptedException exception) {
                // The consumer has closed the pipeline.
            }
        });
    }

    /** Blocks until the next batch is parsed. Must not be called after the last one. */
    Batch takeBatch() throws InterruptedIOException {
        try {
            return batches.take().join();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for input");
        }
    }

    /** Stops reading once the current read returns. */
    @Override
    public void close() {
        readerThread.interrupt();
    }

    /** Queues every batch except the last one, which it returns. */
    private CompletableFuture<Batch> readInput(InputStream input) throws InterruptedException {
        try {
            var reader = new LineReader(input, Limits.MAX_EVENT_BYTES);
            while (true) {
                List<Line> lines = reader.readLines();
                if (lines.isEmpty()) {
                    return CompletableFuture.completedFuture(new Batch(List.of(), true, null));
                }
                batches.put(CompletableFuture.supplyAsync(() -> parseLines(lines)));
            }
        } catch (IOException exception) {
            return CompletableFuture.completedFuture(new Batch(List.of(), true, exception));
        } catch (RuntimeException exception) {
            return CompletableFuture.failedFuture(exception);
        }
    }

    private Batch parseLines(List<Line> lines) {
        List<LineEvent> events = new ArrayList<>(lines.size());
        try {
            for (Line line : lines) {
                LineEvent event = parser.parseLine(line);
                if (event != null) {
                    events.add(event);
                }
            }
            return new Batch(events, false, null);
        } catch (IOException exception) {
            return new Batch(events, true, exception);
        }
    }
}
