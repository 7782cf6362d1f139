package io.tierstream.bench.disturbance;

import io.tierstream.bench.KeySpace;
import io.tierstream.bench.check.CheckedReader;
import io.tierstream.bench.check.HistoryChecker;
import io.tierstream.bench.check.MergedReader;
import io.tierstream.bench.payload.EventStamp;
import io.tierstream.bench.payload.PayloadFormat;
import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.ReaderOptions;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A stream of a disturbance, whose events are counted by key so that every read can be checked. One thread at a time appends to a key. */
final class StampedStream {
    static final int SMALL_VALUE_BYTES = 200;

    private final DisturbanceContext context;
    private final String name;
    private final KeySpace keySpace;
    private final AtomicIntegerArray sentCounts;
    private final AtomicIntegerArray acknowledgedCounts;

    /** Creates the stream, with {@code segmentCount} segments of equal numbers of keys. */
    StampedStream(DisturbanceContext context, String name, StreamConfig config, int keyCount, int segmentCount) {
        this.context = context;
        this.name = name;
        this.keySpace = new KeySpace(keyCount, 0, context.getSeed());
        this.sentCounts = new AtomicIntegerArray(keyCount);
        this.acknowledgedCounts = new AtomicIntegerArray(keyCount);
        List<String> sortedKeys = keySpace.getKeys().stream().sorted().toList();
        List<Bytes> splitKeys = IntStream.range(1, segmentCount)
                .mapToObj(index -> Bytes.ofUtf8(sortedKeys.get((int) ((long) index * keyCount / segmentCount))))
                .toList();
        context.getClient().getAdmin().createStream(name, config, splitKeys);
    }

    String getName() {
        return name;
    }

    int getKeyCount() {
        return keySpace.getKeyCount();
    }

    /** Returns an encoder for one thread at a time. */
    Function<EventStamp, byte[]> createEncoder(int valueBytes) {
        return PayloadFormat.RANDOM.createEncoder(context.getSeed(), keySpace.getKeys(), valueBytes);
    }

    /** Appends the next event of a key. A failure is thrown by a later call of the writer. */
    void appendEvent(EventWriter writer, Function<EventStamp, byte[]> encoder, int keyIndex) {
        byte[] value = encoder.apply(new EventStamp(keyIndex, sentCounts.getAndIncrement(keyIndex), 0));
        writer.append(keySpace.getKeyBytes(keyIndex), value, this::countAcknowledgement, keyIndex);
    }

    /** Appends one small event to each key, and tiers them, which adds a small slice to each segment. */
    void appendTieredRound() {
        try (EventWriter writer = context.getClient().createWriter(name)) {
            Function<EventStamp, byte[]> encoder = createEncoder(SMALL_VALUE_BYTES);
            for (int keyIndex = 0; keyIndex < getKeyCount(); keyIndex++) {
                appendEvent(writer, encoder, keyIndex);
            }
        }
        context.getClient().getAdmin().flushStream(name);
    }

    /**
     * Checks a reader of the keys with {@code prefix}, until its end or {@code isCancelled}.
     *
     * @param fromStart false if each key may begin at any sequence
     * @return whether the reader reached its end
     */
    boolean checkRead(Supplier<EventReader> opener, String prefix, boolean fromStart, BooleanSupplier isCancelled)
            throws InterruptedException {
        int[] requiredCounts =
                IntStream.range(0, getKeyCount()).map(acknowledgedCounts::get).toArray();
        var checker = new HistoryChecker(PayloadFormat.RANDOM, context.getSeed(), keySpace);
        if (!fromStart) {
            checker.allowAnyFirstSequence();
        }
        var reader = new CheckedReader(name, opener.get(), checker, _ -> {});
        reader.awaitEvents(Long.MAX_VALUE, isCancelled);
        boolean complete = !reader.isRunning();
        IntPredicate selected = keyIndex -> keySpace.getKeys().get(keyIndex).startsWith(prefix);
        reader.finishCheck(
                keyIndex -> complete && selected.test(keyIndex) ? requiredCounts[keyIndex] : 0,
                keyIndex -> selected.test(keyIndex) ? sentCounts.get(keyIndex) : 0,
                context.getReport());
        return complete;
    }

    /** Has {@code readerCount} readers each read from the start again and again until the period ends. Returns the complete reads. */
    long runReaders(int readerCount, IntFunction<String> prefixes) throws InterruptedException {
        var completeCount = new LongAdder();
        context.runConcurrently(readerCount, index -> {
            String prefix = prefixes.apply(index);
            ReaderOptions options = ReaderOptions.DEFAULT.withKeyPrefix(prefix).withBufferBytes(4 << 20);
            while (!context.isOver()) {
                Duration nextStart = context.getClock().getElapsed().plusSeconds(1);
                boolean complete =
                        checkRead(() -> context.getClient().createReader(name, options), prefix, true, context::isOver);
                completeCount.add(complete ? 1 : 0);
                context.getClock().sleepUntil(nextStart);
            }
        });
        return completeCount.sum();
    }

    /** Returns {@code memberCount} members, which join at once, as one reader. */
    EventReader joinGroup(String groupName, GroupOptions options, int memberCount) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<EventReader>> members = IntStream.range(0, memberCount)
                    .mapToObj(_ -> CompletableFuture.<EventReader>supplyAsync(
                            () -> context.getClient().joinReaderGroup(name, groupName, options), threads))
                    .toList();
            return new MergedReader(
                    members.stream().map(CompletableFuture::join).toList());
        }
    }

    void verifyEvents() throws InterruptedException {
        checkRead(() -> context.getClient().createReader(name, ReaderOptions.DEFAULT), "", true, () -> false);
    }

    private void countAcknowledgement(long keyIndex, @Nullable TierstreamException error) {
        if (error == null) {
            acknowledgedCounts.incrementAndGet((int) keyIndex);
        }
    }
}
