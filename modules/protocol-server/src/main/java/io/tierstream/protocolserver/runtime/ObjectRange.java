package io.tierstream.protocolserver.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Bytes of a stored object, and the CRC32C that they must have. */
public record ObjectRange(String key, long offset, int length, int checksum) {
    private static final int MAX_PARALLEL_REQUESTS = 16;

    /** Throws a {@code TierstreamException} with {@code DATA_CORRUPT} unless {@code actualChecksum} is the expected one. */
    public void verifyChecksum(int actualChecksum) {
        if (actualChecksum != checksum) {
            throw new TierstreamException(
                    ErrorCode.DATA_CORRUPT,
                    "the range with offset=%d and length=%d of key=%s has checksum=%08x, expected %08x"
                            .formatted(offset, length, key, actualChecksum, checksum));
        }
    }

    /** Implements {@link ObjectStore#composeObject} by downloading all {@code ranges} and uploading them as one object. */
    public static CompletableFuture<Void> composeInMemory(
            ObjectStore store, String key, List<ObjectRange> ranges, byte[] suffix) {
        List<CompletableFuture<ByteBuf>> reads = startRequests(ranges.size(), index -> {
            ObjectRange range = ranges.get(index);
            return store.getRange(range.key, range.offset, range.length);
        });
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                .thenCompose(ignored -> {
                    for (int index = 0; index < ranges.size(); index++) {
                        ranges.get(index)
                                .verifyChecksum(Checksums.computeChecksum(
                                        reads.get(index).join()));
                    }
                    ByteBuf[] parts = Stream.concat(
                                    reads.stream().map(read -> read.join().retain()),
                                    Stream.of(Unpooled.wrappedBuffer(suffix)))
                            .toArray(ByteBuf[]::new);
                    return store.putObject(key, Unpooled.wrappedBuffer(parts));
                })
                .whenComplete((result, failure) -> reads.forEach(read -> read.thenAccept(ByteBuf::release)));
    }

    /** Calls {@code request} with each index below {@code count}, a bounded number at a time. Those after a failure may fail too. */
    public static <T> List<CompletableFuture<T>> startRequests(int count, IntFunction<CompletableFuture<T>> request) {
        List<CompletableFuture<T>> results = new ArrayList<>(count);
        while (results.size() < count) {
            int index = results.size();
            results.add(
                    index < MAX_PARALLEL_REQUESTS
                            ? request.apply(index)
                            : results.get(index - MAX_PARALLEL_REQUESTS).thenCompose(ignored -> request.apply(index)));
        }
        return results;
    }
}
