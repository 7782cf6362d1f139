package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.message.ReadMessage.EndTimeReached;
import io.tierstream.protocol.message.ReadMessage.FetchSlice;
import io.tierstream.protocol.message.ReadMessage.GrantCredit;
import io.tierstream.protocol.message.ReadMessage.SliceData;
import io.tierstream.protocol.message.ReadMessage.Subscribe;
import io.tierstream.protocol.message.ReadMessage.TieredSlices;
import io.tierstream.protocol.message.ReadMessage.Unsubscribe;
import io.tierstream.protocol.message.SegmentMessage.ChunkCursor;
import io.tierstream.protocol.message.SegmentMessage.ChunkUrls;
import io.tierstream.protocol.message.SegmentMessage.ListChunks;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.store.config.HistoryConfig;
import io.tierstream.testkit.Latency;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TieringTest extends StoreFixture {
    @Test
    void truncatesOnlyWhatIsTiered() {
        bucket.setOutage(true);
        int firstEventIndex = journal.getEndIndex();
        appendEvents(connect().openWriter(SESSION), 0, 1000);
        journal.requestTruncation(journal.getEndIndex());
        world.runFor(Duration.ofMinutes(1));
        int endIndex = journal.getEndIndex();
        assertThat(journal.truncationIndex).isLessThanOrEqualTo(firstEventIndex);

        bucket.setOutage(false);
        world.runFor(Duration.ofMinutes(1));

        assertThat(getTotals().untieredBytes()).isZero();
        assertThat(journal.truncationIndex).isGreaterThanOrEqualTo(endIndex - 1);
    }

    @Test
    void theHeadersOfSmallBlocksCountTowardsAWindow() {
        TestConnection writer = connect().openWriter(SESSION);
        writer.append(ROOT, "a:1000");
        long blockBytes = EventBlock.HEADER_BYTES + getTotals().untieredBytes();

        IntStream.range(1001, 3000).forEach(sequence -> writer.append(ROOT, "a:" + sequence));
        flushStream();

        long maxWindowBytes = 2 * CONFIG.windowBytes(); // The values are compressible.
        var blockCountsByChunk = getSlices(0, Long.MIN_VALUE).stream()
                .collect(Collectors.groupingBy(Slice::objectKey, Collectors.summingLong(Slice::eventCount)));
        assertThat(blockCountsByChunk.values())
                .isNotEmpty()
                .allMatch(count -> count <= maxWindowBytes / blockBytes + 1);
    }

    @Test
    void aFullJournalDoesNotWaitForTheAgeOfAWindowBeyondTheRequestedIndex() {
        TestConnection writer = connect().openWriter(SESSION);
        writer.append(ROOT, "a:1");
        flushStream();
        int requestedIndex = journal.getEndIndex();
        writer.append(ROOT, "a:2");
        journal.freeBytes = InMemoryJournal.CAPACITY_BYTES * 5 / 100;

        journal.requestTruncation(requestedIndex);
        world.runFor(WINDOW_AGE.dividedBy(2));

        assertThat(journal.truncationIndex).isGreaterThanOrEqualTo(requestedIndex);
    }

    @Test
    void slicesAreConsecutiveDespiteFailedUploadsAndFailovers() {
        bucket.setErrorProbability(0.3);
        bucket.setLostReplyProbability(0.2);
        bucket.setLateWriteProbability(0.2);
        for (int round = 0; round < 5; round++) {
            appendEvents(connect().openWriter(SESSION), round * 400, 400);
            startNextEpoch();
        }
        flushStream();

        List<Slice> slices = getSlices(0, Long.MIN_VALUE);
        assertThat(slices.getLast().getEndOffset()).isEqualTo(2000);
        assertThat(slices.stream().mapToInt(Slice::eventCount).sum()).isEqualTo(2000);
        assertThat(bucket.getKeys())
                .containsAll(slices.stream().map(Slice::objectKey).toList());
    }

    @Test
    void repeatsAStalledUploadThatLaterOnesHaveOvertaken() {
        TestConnection writer = connect().openWriter(SESSION);
        bucket.setLatency(Latency.between(Duration.ofMinutes(10), Duration.ofMinutes(11)));
        appendEvents(writer, 0, 8);
        journal.requestTruncation(journal.getEndIndex());
        world.runFor(Duration.ofSeconds(1));
        bucket.setLatency(Latency.between(Duration.ofMillis(1), Duration.ofMillis(2)));

        appendEvents(writer, 8, 3000);
        flushStream();
        world.runFor(Duration.ofMinutes(12));

        assertThat(getSlices(0, Long.MIN_VALUE).stream()
                        .mapToInt(Slice::eventCount)
                        .sum())
                .isEqualTo(3008);
        assertThat(bucket.getPutCount()).isGreaterThan(bucket.getKeys().size());
    }

    @Test
    void anEncodedWindowIsChargedOnlyTheMemoryOfItsChunks() {
        Set<String> chunkKeys = new HashSet<>();
        bucket.setUploadRefusal(key -> {
            if (key.startsWith("data/")) {
                chunkKeys.add(key);
            }
            return chunkKeys.contains(key);
        });
        long windowCountInMemory = CONFIG.memoryBytes() / 2 / (CONFIG.windowBytes() * 3 / 4) + 1;

        appendEvents(connect().openWriter(SESSION), 0, 5000);
        world.runFor(Duration.ofSeconds(1));

        assertThat((long) chunkKeys.size()).isGreaterThan(windowCountInMemory);
    }

    @Test
    void flushWritesManifestOnlyAfterChange() {
        TestConnection writer = connect().openWriter(SESSION);
        writer.append(ROOT, "a:1");
        flushStream();
        long putCount = bucket.getPutCount();

        flushStream();
        assertThat(bucket.getPutCount()).isEqualTo(putCount);

        writer.append(ROOT, "a:2");
        flushStream();
        assertThat(bucket.getPutCount())
                .as("one chunk, one fence record and one manifest")
                .isEqualTo(putCount + 3);
    }

    @Test
    void theFirstAppendOfAnHourStartsAWindow() {
        runUntilBeforeHour(Duration.ofSeconds(5));
        TestConnection writer = connect().openWriter(SESSION);
        writer.append(ROOT, "a:1");
        long eventBytes = getTotals().untieredBytes();
        world.runFor(Duration.ofSeconds(10));

        writer.append(ROOT, "a:2");
        world.runFor(Duration.ofSeconds(1));
        writer.append(ROOT, "a:3");
        startNextEpoch();
        world.runFor(Duration.ofSeconds(1));

        assertThat(getTotals().storedBytes()).isPositive();
        assertThat(getTotals().untieredBytes()).isEqualTo(2 * eventBytes);
    }

    @Test
    void tiersAnIdleWindowByAge() {
        connect().openWriter(SESSION).append(ROOT, "a:1");
        world.runFor(WINDOW_AGE.dividedBy(11));
        assertThat(bucket.getKeys())
                .map(key -> key.substring(0, key.indexOf('/')))
                .containsExactly("fence", "manifest");

        world.runFor(WINDOW_AGE.multipliedBy(10).dividedBy(11).plusSeconds(1));

        assertThat(getTotals().untieredBytes()).isZero();
    }

    /** Each window draws its own age limit, so one window alone says little about the bounds. */
    @Test
    void tiersLaterIdleWindowsBetweenThreeQuartersOfTheAgeAndTheAge() {
        TestConnection writer = connect().openWriter(SESSION);
        writer.append(ROOT, "a:0");
        flushStream();
        for (int index = 1; index <= 30; index++) {
            writer.append(ROOT, "a:" + index);
            world.runFor(WINDOW_AGE.multipliedBy(3).dividedBy(4).minusSeconds(1));
            assertThat(getChunkKeys()).hasSize(index);

            world.runFor(WINDOW_AGE.dividedBy(4).plusSeconds(2));
            assertThat(getChunkKeys()).hasSize(index + 1);
        }
    }

    @Test
    void manySmallStreamsShareOneChunk() {
        TestConnection writer = connect().openWriter(SESSION);
        writer.append(ROOT, "a:1");
        for (int streamId = 10; streamId < 20; streamId++) {
            createSegments(
                    new StreamInfo(streamId, "s" + streamId, StreamConfig.DEFAULT, 0),
                    true,
                    new SegmentInfo(streamId, KeyRange.ALL, 0));
            writer.append(streamId, "a:1");
        }
        flushStream();

        assertThat(getChunkKeys()).singleElement().asString().endsWith("-shared.parquet");
    }

    @Test
    void readerWithoutCreditFallsBackToSlicesWithoutAGap() {
        TestConnection reader = connect().subscribe(ROOT, 0, 1);
        appendEvents(connect().openWriter(SESSION), 0, 2000);
        flushStream();

        reader.send(new GrantCredit(UNLIMITED_CREDIT));

        assertThat(reader.getEvents()).hasSize(4);
        assertThat(reader.received.getMessages(TieredSlices.class).getFirst().slices())
                .isEqualTo(getSlices(4, Long.MIN_VALUE));
    }

    @Test
    void findsSlicesAndChunksByTime() {
        appendEvents(connect().openWriter(SESSION), 0, 1000);
        flushStream();
        List<Slice> slices = getSlices(0, Long.MIN_VALUE);
        Slice last = slices.getLast();

        assertThat(getSlices(0, slices.get(3).lastAppendTimeMicros())).isEqualTo(slices.subList(3, slices.size()));
        var request = new ListChunks(
                STREAM.streamId(), KeyRange.ALL, last.firstAppendTimeMicros(), Long.MAX_VALUE, ChunkCursor.START);
        assertThat(((ChunkUrls) connect().sendRequest(request)).urls())
                .singleElement()
                .asString()
                .endsWith(last.objectKey());
    }

    @Test
    void historyServiceRefusesACorruptSliceAndDoesNotCacheIt() {
        HistoryService service = startHistoryService(1 << 20);
        connect().openWriter(SESSION).append(ROOT, "a:1");
        flushStream();
        Slice slice = getSlices(0, Long.MIN_VALUE).getFirst();
        TestConnection history = connect(Service.HISTORY);

        bucket.findObject(slice.objectKey())[(int) slice.byteOffset() + 3] ^= 1;
        var failure = (Failure) history.sendRequest(new FetchSlice(slice));
        bucket.findObject(slice.objectKey())[(int) slice.byteOffset() + 3] ^= 1;
        var data = (SliceData) history.sendRequest(new FetchSlice(slice));

        assertThat(failure.code()).isEqualTo(ErrorCode.DATA_CORRUPT);
        assertThat(failure.message()).contains(slice.objectKey());
        assertThat(data.bytes().readableBytes()).isEqualTo(slice.byteLength());
        service.close();
    }

    @Test
    void historyServiceReadsASliceOnceUntilItIsEvicted() {
        appendEvents(connect().openWriter(SESSION), 0, 1000);
        flushStream();
        List<Slice> slices = getSlices(0, Long.MIN_VALUE);
        HistoryService service = startHistoryService(16 << 10);
        TestConnection history = connect(Service.HISTORY);

        long earlierGetCount = bucket.getGetCount();
        Message first = history.sendRequest(new FetchSlice(slices.getFirst()));
        assertThat(connect(Service.HISTORY).sendRequest(new FetchSlice(slices.getFirst())))
                .isEqualTo(first);
        assertThat(bucket.getGetCount() - earlierGetCount).isEqualTo(1);
        slices.forEach(slice -> history.sendRequest(new FetchSlice(slice)));

        assertThat(history.sendRequest(new FetchSlice(slices.getFirst()))).isEqualTo(first);
        assertThat(bucket.getGetCount() - earlierGetCount).isEqualTo(slices.size() + 1);
        service.close();
    }

    /** A node stops its loops right after it closes the service, so a later task would not run. */
    @Test
    void historyServiceReleasesItsCacheBeforeCloseReturns() {
        connect().openWriter(SESSION).append(ROOT, "a:1");
        flushStream();
        Slice slice = getSlices(0, Long.MIN_VALUE).getFirst();
        HistoryService service = startHistoryService(1 << 20);
        connect(Service.HISTORY).sendRequest(new FetchSlice(slice));
        long liveBytes = node.getAllocator().getLiveBytes();

        service.close();

        assertThat(liveBytes - node.getAllocator().getLiveBytes()).isGreaterThanOrEqualTo(slice.byteLength());
    }

    @Test
    void historyServiceKeepsToItsBandwidth() {
        appendEvents(connect().openWriter(SESSION), 0, 1000);
        flushStream();
        Slice slice = getSlices(0, Long.MIN_VALUE).getFirst();
        HistoryService service = startHistoryService(new HistoryConfig(1 << 20, 1 << 20, 10L * slice.byteLength()));
        TestConnection history = connect(Service.HISTORY);
        EventLoop clock = node.createEventLoop();
        long startNanos = clock.getNanos();

        for (int index = 0; index < 22; index++) {
            history.sendRequest(new FetchSlice(slice));
            world.runUntil(() -> history.findResult() instanceof SliceData, Duration.ofSeconds(1));
        }

        assertThat(clock.getNanos() - startNanos).isBetween(2_000_000_000L, 2_200_000_000L);
        service.close();
    }

    @Test
    void historyServiceLimitsTheQueuedFetchesOfAllConnections() {
        appendEvents(connect().openWriter(SESSION), 0, 10);
        flushStream();
        var request = new Request(0, new FetchSlice(getSlices(0, Long.MIN_VALUE).getFirst()));
        HistoryService service = startHistoryService(new HistoryConfig(1 << 20, 1 << 20, 1));
        List<TestConnection> clients =
                Stream.generate(() -> connect(Service.HISTORY)).limit(3).toList();

        clients.forEach(client -> IntStream.range(0, 2000).forEach(_ -> client.send(request, Duration.ZERO)));
        world.runFor(Duration.ofSeconds(1));

        assertThat(clients.stream().flatMap(client -> client.received.getMessages(Response.class).stream()))
                .filteredOn(
                        response -> response.body() instanceof Failure failure && failure.code() == ErrorCode.THROTTLED)
                .hasSizeBetween(1, 3000);
        service.close();
    }

    @Test
    void limitsTheSubscriptionsOfAllReadersAndReturnsThem() {
        List<TestConnection> readers =
                Stream.generate(this::connect).limit(5000).toList();

        readers.forEach(
                reader -> reader.send(new Subscribe(ROOT, 0, Long.MIN_VALUE, Long.MAX_VALUE, null), Duration.ZERO));
        world.runFor(Duration.ofSeconds(1));

        assertThat(readers.stream().flatMap(reader -> reader.received.getMessages(Failure.class).stream()))
                .hasSize(5000 - 4096)
                .allMatch(failure -> failure.code() == ErrorCode.THROTTLED);
        readers.forEach(reader -> reader.send(new Unsubscribe(ROOT), Duration.ZERO));
        connect().openWriter(SESSION).append(ROOT, "a:1");
        assertThat(connect().subscribe(ROOT, 0, 1 << 20).getEvents()).containsExactly("a:1");
    }

    @Test
    void endsASubscriptionFromTheWindowSummaryOnlyIfAllItsEventsAreTooLate() {
        TestConnection writer = connect().openWriter(SESSION);
        writer.append(ROOT, "a:1");
        flushStream();
        writer.append(ROOT, "a:2");
        ByteBuf block = connect().subscribe(ROOT, 1, 1 << 20).getBlocks().getFirst();
        long appendTimeMicros = EventBlock.getAppendTimeMicros(block, 0);

        TestConnection before = connect();
        before.send(new Subscribe(ROOT, 1, Long.MIN_VALUE, appendTimeMicros, null));
        TestConnection after = connect();
        after.send(new Subscribe(ROOT, 1, Long.MIN_VALUE, appendTimeMicros + 1, null));
        after.send(new GrantCredit(1 << 20));

        assertThat(before.received.getMessages()).containsExactly(new EndTimeReached(ROOT, 1));
        assertThat(after.getEvents()).containsExactly("a:2");
    }

    private HistoryService startHistoryService(long memoryBytes) {
        return startHistoryService(HistoryConfig.createDefault(memoryBytes));
    }

    private HistoryService startHistoryService(HistoryConfig config) {
        return new HistoryService(
                node.createEventLoop(), node.getServiceRegistry(), bucket.createClient(node), () -> true, config);
    }

    private List<String> getChunkKeys() {
        return bucket.getKeys().stream().filter(key -> key.startsWith("data/")).toList();
    }

    private List<Slice> getSlices(long offset, long minAppendTimeMicros) {
        TestConnection reader = connect();
        reader.send(new Subscribe(ROOT, offset, minAppendTimeMicros, Long.MAX_VALUE, null));
        return reader.received.getMessages(TieredSlices.class).getFirst().slices();
    }
}
