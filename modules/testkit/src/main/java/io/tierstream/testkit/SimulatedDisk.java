package io.tierstream.testkit;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.Disk;
import io.tierstream.protocolserver.runtime.Disk.FileInfo;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The files of one machine, which outlive its processes. When a process terminates, each write that had started is
 * lost, kept, or torn: any subset of its sectors is kept. Confined to the thread of its world.
 */
public final class SimulatedDisk {
    /** Small, so that short writes can be torn and tiny files hold many of them. */
    public static final int SECTOR_BYTES = 64;

    private static final byte[] EMPTY = new byte[0];
    private static final long HUNG_POLL_NANOS = Duration.ofMillis(20).toNanos();

    /** A copy of all files at one instant. */
    public static final class Snapshot {
        private final Map<String, StoredFile> files;

        private Snapshot(Map<String, StoredFile> files) {
            this.files = files;
        }
    }

    private static final class StoredFile {
        byte[] bytes = EMPTY;
        int length;

        /** By position, the content on the device of the sectors that a failed sync left only in the page cache. */
        final Map<Integer, byte[]> unwrittenSectors = new TreeMap<>();
    }

    private record PendingWrite(String fileName, int position, ByteBuf buffer, Runnable onSynced) {}

    private final SimulatedWorld world;
    private final RandomGenerator random;
    private Map<String, StoredFile> files = new TreeMap<>();
    private Latency latency = Latency.between(Duration.ofNanos(100_000), Duration.ofMillis(1));
    private boolean failNextSync;
    private boolean failingSyncs;
    private boolean hung;
    private long readBytes;
    private long spanReadNanos;
    private long readsEndNanos;
    private long bytesPerSecond;
    private int blockBytes = SECTOR_BYTES;
    private long transfersEndNanos;

    public SimulatedDisk(SimulatedWorld world) {
        this.world = world;
        this.random = world.createRandom();
    }

    /** Returns the disk as {@code process} sees it. One live process at a time may use it. */
    public Disk attach(SimulatedProcess process) {
        var attachment = new Attachment(process);
        process.addTerminationListener(cause -> {
            attachment.interruptWrites();
            if (cause == SimulatedProcess.Termination.POWER_LOSS) {
                dropPageCache();
            }
        });
        return attachment;
    }

    /** Sets the duration of the operations that start from now on. */
    public void setLatency(Latency newLatency) {
        latency = newLatency;
    }

    /** Makes reads take {@code duration} for each span, one after the other, as under a limit on IOPS. */
    public void setSpanReadDuration(Duration duration) {
        spanReadNanos = duration.toNanos();
    }

    /** Makes reads and writes take turns on a device that transfers {@code limit} bytes per second. */
    public void setBytesPerSecond(long limit) {
        bytesPerSecond = limit;
    }

    /** Sets the multiple of {@link #SECTOR_BYTES} to which a process that starts later pads its writes. */
    public void setBlockBytes(int byteCount) {
        blockBytes = byteCount;
    }

    /**
     * Makes the next write fail after storing any subset of its sectors. The others may be readable until a power loss, as
     * from a page cache. A later process can use the disk again.
     */
    public void failNextSync() {
        failNextSync = true;
    }

    /** While {@code failing}, every write fails as after {@link #failNextSync}, such as on a full file system. */
    public void setFailingSyncs(boolean failing) {
        failingSyncs = failing;
    }

    /** While {@code isHung}, no operation completes. */
    public void setHung(boolean isHung) {
        hung = isHung;
    }

    /** Withdraws a {@link #failNextSync} that no write has met yet. */
    public void cancelSyncFailure() {
        failNextSync = false;
    }

    /** Flips one bit, chosen uniformly from all stored bytes. Has no effect on an empty disk. */
    public void flipRandomBit() {
        long position = random.nextLong(Math.max(1, getUsedBytes()));
        for (FileInfo file : listFiles()) {
            if (position < file.length()) {
                flipBit(file.name(), (int) position);
                return;
            }
            position -= file.length();
        }
    }

    /** Flips one bit of the byte at {@code position}. */
    public void flipBit(String fileName, int position) {
        Objects.requireNonNull(files.get(fileName)).bytes[position] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }

    /** Appends zeros up to {@code length}, as preallocation does. */
    public void extendFile(String fileName, int length) {
        storeBytes(fileName, length, EMPTY, 0, 0);
    }

    public void deleteFile(String fileName) {
        files.remove(fileName);
    }

    /** Deletes every file. Call it while no process uses the disk. */
    public void wipe() {
        files.clear();
    }

    public Snapshot createSnapshot() {
        return new Snapshot(copyFiles(files));
    }

    /** Replaces all files with an old copy. Call it while no process uses the disk. */
    public void restoreSnapshot(Snapshot snapshot) {
        files = copyFiles(snapshot.files);
    }

    public List<FileInfo> listFiles() {
        return files.entrySet().stream()
                .map(entry -> new FileInfo(entry.getKey(), entry.getValue().length))
                .toList();
    }

    public byte[] getContent(String fileName) {
        StoredFile file = Objects.requireNonNull(files.get(fileName));
        return Arrays.copyOf(file.bytes, file.length);
    }

    /** Returns the total length of all files. */
    public long getUsedBytes() {
        return files.values().stream().mapToLong(file -> file.length).sum();
    }

    /** Returns the number of bytes that processes have read so far. */
    public long getReadBytes() {
        return readBytes;
    }

    private static Map<String, StoredFile> copyFiles(Map<String, StoredFile> source) {
        Map<String, StoredFile> copies = new TreeMap<>();
        source.forEach((name, file) -> {
            var copy = new StoredFile();
            copy.bytes = Arrays.copyOf(file.bytes, file.length);
            copy.length = file.length;
            copies.put(name, copy);
        });
        return copies;
    }

    private void storeBytes(String fileName, int position, byte[] source, int sourceIndex, int length) {
        StoredFile file = files.computeIfAbsent(fileName, name -> new StoredFile());
        file.length = Math.max(file.length, position + length);
        if (file.length > file.bytes.length) {
            file.bytes = Arrays.copyOf(file.bytes, Math.max(file.length, 2 * file.bytes.length));
        }
        System.arraycopy(source, sourceIndex, file.bytes, position, length);
        file.unwrittenSectors.keySet().removeIf(sector -> sector >= position && sector < position + length);
    }

    private void storeInPageCache(String fileName, int position, byte[] bytes) {
        for (int offset = 0; offset < bytes.length; offset += SECTOR_BYTES) {
            int sector = position + offset;
            StoredFile file = files.computeIfAbsent(fileName, name -> new StoredFile());
            byte[] deviceBytes = file.unwrittenSectors.getOrDefault(
                    sector,
                    sector < file.length
                            ? Arrays.copyOfRange(file.bytes, sector, sector + SECTOR_BYTES)
                            : new byte[SECTOR_BYTES]);
            storeBytes(fileName, sector, bytes, offset, SECTOR_BYTES);
            file.unwrittenSectors.put(sector, deviceBytes);
        }
    }

    private void dropPageCache() {
        for (StoredFile file : files.values()) {
            file.unwrittenSectors.forEach(
                    (sector, bytes) -> System.arraycopy(bytes, 0, file.bytes, sector, SECTOR_BYTES));
            file.unwrittenSectors.clear();
        }
    }

    private void storeRandomSectors(PendingWrite write) {
        byte[] bytes = ByteBufUtil.getBytes(write.buffer);
        double[] probabilities = {0, 0.5, 0.9, 1};
        double keepProbability = probabilities[random.nextInt(probabilities.length)];
        for (int offset = 0; offset < bytes.length; offset += SECTOR_BYTES) {
            if (random.nextDouble() < keepProbability) {
                storeBytes(write.fileName, write.position + offset, bytes, offset, SECTOR_BYTES);
            }
        }
    }

    private final class Attachment implements Disk {
        private final SimulatedProcess process;
        private final Map<String, Deque<PendingWrite>> writesByFileName = new TreeMap<>();
        private @Nullable EventLoop loop;
        private @Nullable Consumer<String> onFailure;
        private boolean failed;
        private int sessionCount;

        Attachment(SimulatedProcess process) {
            this.process = process;
        }

        @Override
        public void open(EventLoop eventLoop, Consumer<List<FileInfo>> onOpened, Consumer<String> failureHandler) {
            loop = eventLoop;
            onFailure = failureHandler;
            failed = false;
            sessionCount++;
            scheduleOperation(() -> onOpened.accept(listFiles()));
        }

        @Override
        public int getBlockBytes() {
            return blockBytes;
        }

        @Override
        public ByteBuf allocateBuffer(int capacity) {
            return process.getAllocator().buffer(capacity, capacity);
        }

        @Override
        public void writeInOrder(List<Write> writes, Runnable onSynced) {
            for (int index = 0; index < writes.size(); index++) {
                queueWrite(
                        writes.get(0).fileName(), writes.get(index), index == writes.size() - 1 ? onSynced : () -> {});
            }
        }

        private void queueWrite(String queueName, Write write, Runnable onSynced) {
            ByteBuf buffer = write.buffer();
            if (write.position() % SECTOR_BYTES != 0 || buffer.readableBytes() % SECTOR_BYTES != 0) {
                throw new IllegalArgumentException("position=%d and length=%d must be multiples of %d"
                        .formatted(write.position(), buffer.readableBytes(), SECTOR_BYTES));
            }
            if (failed) {
                buffer.release();
                return;
            }
            Deque<PendingWrite> writes = writesByFileName.computeIfAbsent(queueName, name -> new ArrayDeque<>());
            writes.add(new PendingWrite(write.fileName(), (int) write.position(), buffer, onSynced));
            if (writes.size() == 1) {
                scheduleWrite(queueName, writes);
            }
        }

        @Override
        public void read(List<Span> spans, Consumer<ByteBuf> consumer) {
            long queuedNanos = 0;
            if (spanReadNanos > 0) {
                long nowNanos = world.getNanos();
                readsEndNanos = Math.max(readsEndNanos, nowNanos) + spans.size() * spanReadNanos;
                queuedNanos = readsEndNanos - nowNanos;
            }
            int byteCount = spans.stream().mapToInt(Span::length).sum();
            scheduleOperation(queuedNanos + queueTransfer(byteCount), () -> {
                ByteBuf result = allocateBuffer(byteCount);
                for (Span span : spans) {
                    StoredFile file = files.getOrDefault(span.fileName(), new StoredFile());
                    int position = (int) Math.min(span.position(), file.length);
                    int storedLength = Math.min(span.length(), file.length - position);
                    result.writeBytes(file.bytes, position, storedLength).writeZero(span.length() - storedLength);
                }
                readBytes += result.readableBytes();
                consumer.accept(result);
            });
        }

        @Override
        public void truncate(String fileName, long length, Runnable onTruncated) {
            scheduleOperation(() -> {
                StoredFile file = files.get(fileName);
                if (file != null && file.length > length) {
                    file.length = (int) length;
                    file.bytes = Arrays.copyOf(file.bytes, file.length);
                    file.unwrittenSectors.keySet().removeIf(sector -> sector >= length);
                }
                onTruncated.run();
            });
        }

        @Override
        public void delete(String fileName, Runnable onDeleted) {
            scheduleOperation(() -> {
                deleteFile(fileName);
                onDeleted.run();
            });
        }

        void interruptWrites() {
            for (Deque<PendingWrite> writes : writesByFileName.values()) {
                storeRandomSectors(writes.element());
                writes.forEach(write -> write.buffer.release());
            }
            writesByFileName.clear();
        }

        private void scheduleWrite(String queueName, Deque<PendingWrite> writes) {
            scheduleOperation(
                    queueTransfer(writes.element().buffer.readableBytes()), () -> completeWrite(queueName, writes));
        }

        /** Returns the time until the device has transferred {@code byteCount} further bytes. */
        private long queueTransfer(int byteCount) {
            if (bytesPerSecond == 0) {
                return 0;
            }
            long nowNanos = world.getNanos();
            transfersEndNanos = Math.max(transfersEndNanos, nowNanos) + byteCount * 1_000_000_000L / bytesPerSecond;
            return transfersEndNanos - nowNanos;
        }

        private void completeWrite(String queueName, Deque<PendingWrite> writes) {
            PendingWrite write = writes.element();
            if (failNextSync || failingSyncs) {
                failNextSync = false;
                failed = true;
                byte[] bytes = ByteBufUtil.getBytes(write.buffer);
                interruptWrites();
                if (random.nextBoolean()) {
                    storeInPageCache(write.fileName, write.position, bytes);
                }
                Objects.requireNonNull(onFailure).accept("injected sync failure of file=" + write.fileName);
                return;
            }
            writes.remove();
            if (writes.isEmpty()) {
                writesByFileName.remove(queueName);
            } else {
                scheduleWrite(queueName, writes);
            }
            byte[] bytes = ByteBufUtil.getBytes(write.buffer);
            write.buffer.release();
            storeBytes(write.fileName, write.position, bytes, 0, bytes.length);
            write.onSynced.run();
        }

        private void scheduleOperation(Runnable operation) {
            scheduleOperation(0, operation);
        }

        private void scheduleOperation(long queuedNanos, Runnable operation) {
            int session = sessionCount;
            Objects.requireNonNull(loop).schedule(queuedNanos + latency.sampleNanos(random), () -> {
                if (failed || session != sessionCount) {
                    return;
                }
                if (hung) {
                    Objects.requireNonNull(loop).schedule(HUNG_POLL_NANOS, () -> {
                        if (session == sessionCount) {
                            scheduleOperation(operation);
                        }
                    });
                } else {
                    operation.run();
                }
            });
        }
    }
}
