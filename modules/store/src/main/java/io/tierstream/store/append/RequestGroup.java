package io.tierstream.store.append;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.FlatBuffer;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.AppendBatch;
import io.tierstream.protocol.event.PackedRecords;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.store.log.LoggedDictionary;
import io.tierstream.store.log.PackedSource;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies of append requests whose values are unpacked together. That proves before anything is logged that tiering and readers can
 * unpack them, and yields the plain values for the entry cache. The container's loop adds requests, any thread calls
 * {@link #unpackBatches}, and the loop then appends them.
 */
final class RequestGroup {
    private static final Failure UNKNOWN_DICTIONARY =
            new Failure(ErrorCode.UNKNOWN_DICTIONARY, "the writer's dictionary is not set, or has been evicted");

    private final ByteBufAllocator allocator;
    private final ByteBuf batches;
    private final List<Request> requests = new ArrayList<>();

    // Indexed by batch number. Handles and dictionaries are as of the arrival, since later messages may change them.
    private final List<WriterHandle> handles = new ArrayList<>();
    private final List<@Nullable LoggedDictionary> dictionaries = new ArrayList<>();
    private final Int2ObjectMap<Failure> failures = new Int2ObjectOpenHashMap<>(0);

    /** The plain form of each batch that has a dictionary and no failure. */
    private ByteBuf plainBatches = Unpooled.EMPTY_BUFFER;

    private int plainBytes;

    /** A request whose batches have numbers below {@code endNumber}. */
    private record Request(AppendConnection connection, long arrivalNanos, int endNumber) {}

    RequestGroup(ByteBufAllocator allocator, int expectedBytes) {
        this.allocator = allocator;
        this.batches = allocator.directBuffer(expectedBytes);
    }

    int getPackedBytes() {
        return batches.readableBytes();
    }

    int getPlainBytes() {
        return plainBytes;
    }

    /** Adds a validated request, which unpacking lengthens by {@code growthBytes}, or throws and leaves the group unchanged. */
    void addRequest(
            AppendConnection connection, ByteBuf request, int growthBytes, long arrivalNanos, DictionaryTable table) {
        int firstNumber = handles.size();
        try {
            for (int index = request.readerIndex();
                    index < request.writerIndex();
                    index = AppendBatch.getEndIndex(request, index)) {
                handles.add(connection.getSession(AppendBatch.getWriterHandle(request, index)));
            }
        } catch (TierstreamException exception) {
            handles.subList(firstNumber, handles.size()).clear();
            throw exception;
        }
        for (int index = request.readerIndex();
                index < request.writerIndex();
                index = AppendBatch.getEndIndex(request, index)) {
            addDictionary(request, index, table);
        }
        batches.writeBytes(request, request.readerIndex(), request.readableBytes());
        plainBytes += request.readableBytes() + growthBytes;
        requests.add(new Request(connection, arrivalNanos, handles.size()));
    }

    /** Ends the additions. */
    void allocateOutput() {
        plainBatches = allocator.directBuffer(plainBytes, plainBytes);
    }

    void unpackBatches() {
        ByteBuf input = FlatBuffer.borrowView(batches);
        try (PackedValue.Decompressor decompressor = PackedValue.openDecompressor()) {
            int index = 0;
            for (int number = 0; number < dictionaries.size(); number++) {
                LoggedDictionary dictionary = dictionaries.get(number);
                if (dictionary != null) {
                    unpackBatch(decompressor, dictionary, input, index, number);
                }
                index = AppendBatch.getEndIndex(input, index);
            }
        }
    }

    /** Hands the requests to {@code service} in order, except those of closed connections. */
    void appendRequests(AppendService service) {
        ByteBuf packed = FlatBuffer.borrowView(batches);
        ByteBuf plain = FlatBuffer.borrowView(plainBatches);
        int number = 0;
        int index = 0;
        int plainIndex = 0;
        for (Request request : requests) {
            AppendConnection connection = request.connection;
            boolean open = connection.removeQueuedRequest();
            service.beginRequest();
            for (; number < request.endNumber; number++, index = AppendBatch.getEndIndex(packed, index)) {
                Failure failure = failures.isEmpty() ? null : failures.get(number);
                LoggedDictionary dictionary = dictionaries.get(number);
                if (failure != null) {
                    connection.refuseBatch(failure, List.of());
                } else if (dictionary != null) {
                    if (open) {
                        service.appendBatch(
                                connection,
                                handles.get(number),
                                plain,
                                plainIndex,
                                createSource(dictionary, packed, index));
                    }
                    plainIndex = AppendBatch.getEndIndex(plain, plainIndex);
                } else if (open) {
                    service.appendBatch(connection, handles.get(number), packed, index, null);
                }
            }
            if (open) {
                service.finishRequest(connection, request.arrivalNanos);
            }
        }
    }

    void release() {
        batches.release();
        plainBatches.release();
    }

    private void addDictionary(ByteBuf request, int index, DictionaryTable table) {
        int number = dictionaries.size();
        LoggedDictionary dictionary = table.findDictionary(handles.get(number).dictionarySerialNumber);
        boolean packed = PackedRecords.setSlots(
                request,
                AppendBatch.getRecordsIndex(request, index),
                AppendBatch.getEndIndex(request, index),
                dictionary == null ? 0 : dictionary.slot());
        if (packed && dictionary == null) {
            failures.put(number, UNKNOWN_DICTIONARY);
        }
        dictionaries.add(packed ? dictionary : null);
    }

    private void unpackBatch(
            PackedValue.Decompressor decompressor, LoggedDictionary dictionary, ByteBuf input, int index, int number) {
        int plainIndex = plainBatches.writerIndex();
        int recordsIndex = AppendBatch.getRecordsIndex(input, index);
        try {
            plainBatches.writeBytes(input, index, recordsIndex - index);
            PackedRecords.unpackRecords(
                    decompressor,
                    _ -> dictionary.content(),
                    input,
                    recordsIndex,
                    AppendBatch.getEndIndex(input, index),
                    plainBatches);
            AppendBatch.setEndIndex(plainBatches, plainIndex, plainBatches.writerIndex());
        } catch (TierstreamException exception) {
            failures.put(number, Failure.of(exception));
            plainBatches.writerIndex(plainIndex);
        }
    }

    private static PackedSource createSource(LoggedDictionary dictionary, ByteBuf batches, int index) {
        int recordsIndex = AppendBatch.getRecordsIndex(batches, index);
        return new PackedSource(
                dictionary, batches, recordsIndex, AppendBatch.getEndIndex(batches, index) - recordsIndex);
    }
}
