package io.tierstream.testkit;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.runtime.ObjectRange;
import io.tierstream.protocolserver.runtime.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A bucket that outlives processes, with injected latency and failures. A request that has been sent takes effect even if
 * its process terminates. Replacing an object with different bytes is reported as a defect, since objects are immutable.
 */
public final class SimulatedObjectStore {
    /** Scaled down like the chunks of a simulation, so that some are copied and others pass through their node. */
    public static final int MIN_COPY_BYTES = 8 << 10;

    private static final int PAGE_SIZE = 7;
    private static final long MAX_LATE_DELAY_NANOS = Duration.ofSeconds(3).toNanos();

    private final SimulatedWorld world;
    private final RandomGenerator random;
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private final Set<String> incompleteUploadKeys = new TreeSet<>();
    private final Map<Address, Duration> failureDelaysByClient = new HashMap<>();
    private final Map<Address, Long> uploadRatesByClient = new HashMap<>();
    private final Set<Address> clientsWithoutReads = new HashSet<>();
    private Latency latency = Latency.between(Duration.ofMillis(1), Duration.ofMillis(20));
    private long putDelayNanos;
    private double errorProbability;
    private double lostReplyProbability;
    private double lateWriteProbability;
    private Consumer<String> deletionObserver = key -> {};
    private Consumer<String> uploadObserver = key -> {};
    private Predicate<String> deletionRefusal = key -> false;
    private Predicate<String> uploadRefusal = key -> false;
    private Predicate<String> emptyListingPrefixes = prefix -> false;
    private ToLongFunction<String> readDelayNanos = key -> 0;
    private Duration clockOffset = Duration.ZERO;
    private Function<String, Duration> listingDelays = prefix -> Duration.ZERO;
    private @Nullable SimulatedObjectStore servedCopy;
    private boolean copyServed;
    private boolean outage;
    private boolean writeConditionsIgnored;
    private long putCount;
    private long getCount;
    private long copiedByteCount;

    public SimulatedObjectStore(SimulatedWorld world) {
        this.world = world;
        this.random = world.createRandom();
    }

    /** Returns a client whose futures complete on a background thread of {@code process}, with its buffers. */
    public ObjectStore createClient(SimulatedProcess process) {
        return new Client(process);
    }

    /** Sets the duration of a request. The default is 1 to 20 ms. */
    public void setLatency(Latency latency) {
        this.latency = latency;
    }

    /** Adds {@code delay} to the duration of each PUT request. */
    public void setPutDelay(Duration delay) {
        putDelayNanos = delay.toNanos();
    }

    /** Sets the share of requests that fail without effect, and of the keys that a batch deletion leaves. */
    public void setErrorProbability(double probability) {
        errorProbability = probability;
    }

    /** Sets the share of requests that take effect and then report a failure. */
    public void setLostReplyProbability(double probability) {
        lostReplyProbability = probability;
    }

    /** Sets the share of requests that report a failure and take effect up to 3 s afterwards. */
    public void setLateWriteProbability(double probability) {
        lateWriteProbability = probability;
    }

    /** Sets the difference between the service's clock and that of a new process. */
    public void setClockOffset(Duration offset) {
        clockOffset = offset;
    }

    /** While {@code outage} is true, every new request fails without effect. */
    public void setOutage(boolean outage) {
        world.trace(() -> "object store outage=" + outage);
        this.outage = outage;
    }

    /** Makes every new request of the machine at {@code address} fail without effect, after {@code failureDelay}. */
    public void blockClient(Address address, Duration failureDelay) {
        world.trace(() -> "object store blocks " + address);
        failureDelaysByClient.put(address, failureDelay);
    }

    /** Makes the new uploads of the machine at {@code address} take turns on a link of {@code bytesPerSecond}. */
    public void limitUploads(Address address, long bytesPerSecond) {
        uploadRatesByClient.put(address, bytesPerSecond);
    }

    /** Leaves the new GET requests of the machine at {@code address} unanswered. */
    public void blockReads(Address address) {
        clientsWithoutReads.add(address);
    }

    public void unblockClient(Address address) {
        uploadRatesByClient.remove(address);
        clientsWithoutReads.remove(address);
        failureDelaysByClient.remove(address);
    }

    /** Sets a callback that runs before each object is deleted. */
    public void setDeletionObserver(Consumer<String> observer) {
        deletionObserver = observer;
    }

    /** Sets a callback that runs after each object is stored, before the reply. */
    public void setUploadObserver(Consumer<String> observer) {
        uploadObserver = observer;
    }

    /** Sets the keys that every batch deletion leaves, as under a bucket policy that denies it. */
    public void setDeletionRefusal(Predicate<String> refusal) {
        deletionRefusal = refusal;
    }

    /** Sets the keys whose unconditional uploads fail without effect, as under a bucket policy that denies them. */
    public void setUploadRefusal(Predicate<String> refusal) {
        uploadRefusal = refusal;
    }

    /** Sets the time by which the successful reply to a read is delayed, by its key. */
    public void setReadDelay(ToLongFunction<String> delayNanos) {
        readDelayNanos = delayNanos;
    }

    /** Sets the time by which a listing is delayed, by its prefix. */
    public void setListingDelay(Function<String, Duration> delays) {
        listingDelays = delays;
    }

    /** Makes the listings of the selected prefixes succeed without any key. */
    public void setEmptyListingPrefixes(Predicate<String> selector) {
        emptyListingPrefixes = selector;
    }

    /** Makes conditional writes unconditional, as on a service that ignores {@code If-None-Match}. */
    public void ignoreWriteConditions() {
        writeConditionsIgnored = true;
    }

    /** Removes the selected objects at once, as an operator would, and returns the action that puts them back. */
    public Runnable removeObjects(Predicate<String> selector) {
        Map<String, byte[]> removed = new TreeMap<>(objects);
        removed.keySet().removeIf(selector.negate());
        objects.keySet().removeIf(selector);
        return () -> objects.putAll(removed);
    }

    /** Adds all objects of {@code source} at once. */
    public void copyObjects(SimulatedObjectStore source) {
        objects.putAll(source.objects);
    }

    /**
     * Makes clients use {@code copy} instead of this bucket, unless it is null. The other methods still concern this bucket. A
     * deletion applies to both. Chunks and packs are also read and listed from this one, except for a read of one byte, so that a
     * workload need not expect their absence.
     */
    public void serveCopy(@Nullable SimulatedObjectStore copy) {
        servedCopy = copy;
        copyServed |= copy != null;
    }

    public boolean hasServedCopy() {
        return copyServed;
    }

    /** Returns the keys of all objects, in order. */
    public List<String> getKeys() {
        return List.copyOf(objects.keySet());
    }

    /** Returns the stored bytes themselves, which a test may corrupt, or null. */
    public byte @Nullable [] findObject(String key) {
        return objects.get(key);
    }

    /** Returns the number of uploads that took effect. */
    public long getPutCount() {
        return putCount;
    }

    /** Returns the number of range reads that found their object. */
    public long getGetCount() {
        return getCount;
    }

    /** Returns the bytes that the store has copied by itself. */
    public long getCopiedByteCount() {
        return copiedByteCount;
    }

    /** Returns the keys of the multipart uploads that have been neither completed nor aborted, in order. */
    public List<String> getIncompleteUploadKeys() {
        return List.copyOf(incompleteUploadKeys);
    }

    private String completeUpload(String key, List<ObjectRange> ranges, byte[] suffix) {
        if (!incompleteUploadKeys.contains(key) || uploadRefusal.test(key)) {
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE, "the upload of key=%s is aborted or refused".formatted(key));
        }
        var content = new ByteArrayOutputStream();
        for (ObjectRange range : ranges) {
            byte[] part = readRange(range.key(), range.offset(), range.length());
            range.verifyChecksum(Checksums.computeChecksum(part));
            content.writeBytes(part);
        }
        copiedByteCount += content.size();
        content.writeBytes(suffix);
        storeObject(key, content.toByteArray());
        incompleteUploadKeys.remove(key);
        return key;
    }

    private NavigableMap<String, byte[]> getServedObjects() {
        return servedCopy == null ? objects : servedCopy.objects;
    }

    private NavigableMap<String, byte[]> getReadObjects(String keyOrPrefix) {
        return keyOrPrefix.startsWith("data/") || keyOrPrefix.startsWith("index/") ? objects : getServedObjects();
    }

    private void storeObject(String key, byte[] content) {
        if (servedCopy != null) {
            servedCopy.storeObject(key, content);
            return;
        }
        byte[] previous = objects.put(key, content);
        if (previous != null && !Arrays.equals(previous, content)) {
            throw new IllegalStateException("the object with key=%s was replaced by different bytes".formatted(key));
        }
        putCount++;
        uploadObserver.accept(key);
    }

    private List<String> deleteKeys(List<String> keys) {
        List<String> failedKeys = new ArrayList<>();
        for (String key : keys) {
            if (random.nextDouble() < errorProbability || deletionRefusal.test(key)) {
                failedKeys.add(key);
            } else {
                if (objects.containsKey(key)) {
                    deletionObserver.accept(key);
                }
                objects.remove(key);
                getServedObjects().remove(key);
            }
        }
        return failedKeys;
    }

    private byte[] getContent(String key) {
        return getContent(getReadObjects(key), key);
    }

    private static byte[] getContent(Map<String, byte[]> source, String key) {
        byte[] object = source.get(key);
        if (object == null) {
            throw new TierstreamException(ErrorCode.OBJECT_NOT_FOUND, "no object has key=" + key);
        }
        return object;
    }

    private byte[] readRange(String key, long offset, int length) {
        byte[] object = length == 1 ? getContent(getServedObjects(), key) : getContent(key);
        if (offset < 0 || length < 0 || offset + length > object.length) {
            throw new TierstreamException(
                    offset < 0 || length < 0 ? ErrorCode.INVALID_ARGUMENT : ErrorCode.DATA_CORRUPT,
                    "offset=%d and length=%d exceed the %d bytes of key=%s"
                            .formatted(offset, length, object.length, key));
        }
        getCount++;
        return Arrays.copyOfRange(object, (int) offset, (int) offset + length);
    }

    private final class Client implements ObjectStore {
        private final SimulatedProcess process;
        private long linkBusyUntilNanos;

        Client(SimulatedProcess process) {
            this.process = process;
        }

        @Override
        public CompletableFuture<Void> putObject(String key, ByteBuf content) {
            byte[] bytes = ByteBufUtil.getBytes(content);
            return transferUpload(bytes.length)
                    .thenCompose(ignored -> sendRequest("PUT", key, () -> {
                        if (uploadRefusal.test(key)) {
                            throw new TierstreamException(ErrorCode.UNAVAILABLE, "injected refusal of key=" + key);
                        }
                        storeObject(key, bytes);
                        return key;
                    }))
                    .whenComplete((result, failure) -> content.release())
                    .thenAccept(result -> {});
        }

        private CompletableFuture<Boolean> transferUpload(int byteCount) {
            Long bytesPerSecond = uploadRatesByClient.get(process.getAddress());
            if (bytesPerSecond == null) {
                return CompletableFuture.completedFuture(true);
            }
            var transfer = new CompletableFuture<Boolean>();
            linkBusyUntilNanos =
                    Math.max(linkBusyUntilNanos, world.getNanos()) + byteCount * 1_000_000_000L / bytesPerSecond;
            process.schedule(linkBusyUntilNanos - world.getNanos(), () -> transfer.complete(true));
            return transfer;
        }

        @Override
        public CompletableFuture<Boolean> createObject(String key, ByteBuf content) {
            byte[] bytes = ByteBufUtil.getBytes(content);
            content.release();
            return sendRequest("PUT", key, () -> {
                boolean absent = writeConditionsIgnored || !getServedObjects().containsKey(key);
                if (absent) {
                    storeObject(key, bytes);
                }
                return absent;
            });
        }

        @Override
        public CompletableFuture<Void> composeObject(String key, List<ObjectRange> ranges, byte[] suffix) {
            if (ranges.stream().anyMatch(range -> range.length() < MIN_COPY_BYTES)) {
                return ObjectStore.super.composeObject(key, ranges, suffix);
            }
            return sendRequest("CREATE UPLOAD", key, () -> incompleteUploadKeys.add(key))
                    .thenCompose(
                            ignored -> sendRequest("COMPLETE UPLOAD", key, () -> completeUpload(key, ranges, suffix)))
                    .thenAccept(ignored -> {});
        }

        @Override
        public int getMinCopyBytes() {
            return MIN_COPY_BYTES;
        }

        @Override
        public CompletableFuture<Void> abortUploads(Predicate<String> keyFilter) {
            return sendRequest("ABORT UPLOADS", "", () -> incompleteUploadKeys.removeIf(keyFilter))
                    .thenAccept(ignored -> {});
        }

        @Override
        public CompletableFuture<ByteBuf> getObject(String key) {
            return sendRead(key, () -> getContent(key));
        }

        @Override
        public CompletableFuture<Long> getObjectSize(String key) {
            return sendRequest("HEAD", key, () -> (long) getContent(key).length);
        }

        @Override
        public CompletableFuture<ByteBuf> getRange(String key, long offset, int length) {
            return sendRead(key, () -> readRange(key, offset, length));
        }

        private CompletableFuture<ByteBuf> sendRead(String key, Supplier<byte[]> operation) {
            var result = new CompletableFuture<ByteBuf>();
            if (clientsWithoutReads.contains(process.getAddress())) {
                return result;
            }
            sendRequest("GET", key, operation).whenComplete((bytes, failure) -> {
                if (failure != null) {
                    result.completeExceptionally(failure);
                    return;
                }
                Runnable reply = () -> result.complete(
                        process.getAllocator().buffer(bytes.length).writeBytes(bytes));
                long delayNanos = readDelayNanos.applyAsLong(key);
                if (delayNanos == 0) {
                    reply.run();
                } else {
                    process.schedule(delayNanos, reply);
                }
            });
            return result;
        }

        @Override
        public CompletableFuture<List<String>> deleteObjects(List<String> keys) {
            if (keys.size() > MAX_DELETE_KEYS) {
                throw new IllegalArgumentException(
                        "keyCount=%d exceeds the limit of %d".formatted(keys.size(), MAX_DELETE_KEYS));
            }
            List<String> sentKeys = List.copyOf(keys);
            return sendRequest("DELETE", String.join(",", sentKeys), () -> deleteKeys(sentKeys));
        }

        @Override
        public CompletableFuture<List<String>> listKeys(String prefix, String startAfter) {
            Duration delay = listingDelays.apply(prefix);
            if (delay.isZero()) {
                return sendListing(prefix, startAfter);
            }
            var start = new CompletableFuture<Boolean>();
            process.schedule(delay.toNanos(), () -> start.complete(true));
            return start.thenCompose(ignored -> sendListing(prefix, startAfter));
        }

        private CompletableFuture<List<String>> sendListing(String prefix, String startAfter) {
            return sendRequest(
                    "LIST",
                    prefix,
                    () -> getReadObjects(prefix).tailMap(startAfter, false).keySet().stream()
                            .filter(key -> key.startsWith(prefix) && !emptyListingPrefixes.test(prefix))
                            .limit(PAGE_SIZE)
                            .toList());
        }

        @Override
        public CompletableFuture<Instant> fetchServerTime() {
            return sendRequest(
                    "TIME",
                    "",
                    () -> Instant.EPOCH
                            .plus(SimulatedProcess.INITIAL_WALL_TIME_MICROS, ChronoUnit.MICROS)
                            .plusNanos(world.getNanos())
                            .plus(clockOffset)
                            .truncatedTo(ChronoUnit.SECONDS));
        }

        @Override
        public String getUrl(String key) {
            return "s3://simulated/" + key;
        }

        private <T> CompletableFuture<T> sendRequest(String method, String key, Supplier<T> operation) {
            var reply = new CompletableFuture<T>();
            long durationNanos = latency.sampleNanos(random) + (method.equals("PUT") ? putDelayNanos : 0);
            long requestNanos = random.nextLong(durationNanos + 1);
            Duration failureDelay = failureDelaysByClient.get(process.getAddress());
            if (failureDelay != null) {
                failRequest(method, key, failureDelay.toNanos(), reply);
            } else if (outage || random.nextDouble() < errorProbability) {
                failRequest(method, key, durationNanos, reply);
            } else if (random.nextDouble() < lostReplyProbability) {
                applyRequest(method, key, requestNanos, operation, 0, new CompletableFuture<>());
                failRequest(method, key, durationNanos, reply);
            } else if (random.nextDouble() < lateWriteProbability) {
                long lateNanos = durationNanos + 1 + random.nextLong(MAX_LATE_DELAY_NANOS);
                applyRequest(method, key, lateNanos, operation, 0, new CompletableFuture<>());
                failRequest(method, key, durationNanos, reply);
            } else {
                applyRequest(method, key, requestNanos, operation, durationNanos - requestNanos, reply);
            }
            return reply;
        }

        private <T> void applyRequest(
                String method,
                String key,
                long requestNanos,
                Supplier<T> operation,
                long replyNanos,
                CompletableFuture<T> reply) {
            world.schedule(requestNanos, () -> {
                world.trace(() -> "object store applies %s %s from %s".formatted(method, key, process));
                try {
                    T result = operation.get();
                    process.schedule(replyNanos, () -> reply.complete(result));
                } catch (TierstreamException exception) {
                    process.schedule(replyNanos, () -> reply.completeExceptionally(exception));
                }
            });
        }

        private void failRequest(String method, String key, long durationNanos, CompletableFuture<?> reply) {
            process.schedule(durationNanos, () -> {
                String message = "injected failure of " + method + " key=" + key;
                world.trace(() -> message);
                reply.completeExceptionally(new TierstreamException(ErrorCode.UNAVAILABLE, message));
            });
        }
    }
}
