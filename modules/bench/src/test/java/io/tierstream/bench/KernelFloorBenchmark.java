package io.tierstream.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes only the system calls of {@code bench ingest} on three nodes, as a lower bound on its CPU time. Each event is received,
 * written to three journal files, and sent to two replicas, a tail reader and an object store. Nothing is parsed, checked or
 * copied in user space, and a result waits for no commit. See {@code journal/roofline.md}.
 *
 * <pre>java KernelFloorBenchmark.java DIRECTORY EVENTS_PER_SECOND EVENT_BYTES CONNECTION_COUNT EVENTS_PER_REQUEST</pre>
 */
final class KernelFloorBenchmark {
    private static final int CONTAINER_COUNT = 12;
    private static final int RESULT_BYTES = 16;
    private static final int BUFFER_BYTES = 1 << 20;
    private static final int FILE_BYTES = 64 << 20;
    private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(1).toNanos();
    private static final Duration PHASE_DURATION = Duration.ofSeconds(4);

    private final Path directory;
    private final int requestBytes;
    private final List<Thread> serverThreads = new ArrayList<>();
    private final List<Thread> otherThreads = new ArrayList<>();
    private final LongAdder receivedBytes = new LongAdder();
    private final ServerSocketChannel listener =
            ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));

    private interface Step {
        void run() throws IOException;
    }

    private interface Sink {
        void write(ByteBuffer bytes) throws IOException;
    }

    private KernelFloorBenchmark(Path directory, int requestBytes) throws IOException {
        this.directory = directory;
        this.requestBytes = requestBytes;
    }

    static void main(String[] arguments) throws IOException, InterruptedException {
        int eventBytes = Integer.parseInt(arguments[2]);
        int eventsPerRequest = Integer.parseInt(arguments[4]);
        var benchmark = new KernelFloorBenchmark(Path.of(arguments[0]), eventBytes * eventsPerRequest);
        for (int index = 0; index < CONTAINER_COUNT; index++) {
            benchmark.addContainer(
                    Integer.parseInt(arguments[3]) / CONTAINER_COUNT,
                    Double.parseDouble(arguments[1]) / eventsPerRequest / CONTAINER_COUNT);
        }
        benchmark.measureLoad(eventBytes);
    }

    private void measureLoad(int eventBytes) throws InterruptedException {
        serverThreads.forEach(Thread::start);
        otherThreads.forEach(Thread::start);
        Thread.sleep(PHASE_DURATION);
        double serverStartSeconds = sumCpuSeconds(serverThreads);
        double otherStartSeconds = sumCpuSeconds(otherThreads);
        long startNanos = System.nanoTime();
        long startBytes = receivedBytes.sum();
        Thread.sleep(PHASE_DURATION);
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        double rate = (receivedBytes.sum() - startBytes) / seconds / eventBytes;
        double serverCores = (sumCpuSeconds(serverThreads) - serverStartSeconds) / seconds;
        System.out.printf(
                "events_per_s=%.0f server_cores=%.1f events_per_s_per_server_core=%.0f other_cores=%.1f%n",
                rate, serverCores, rate / serverCores, (sumCpuSeconds(otherThreads) - otherStartSeconds) / seconds);
    }

    private void addContainer(int connectionCount, double requestsPerSecond) throws IOException {
        Selector requests = Selector.open();
        Selector results = Selector.open();
        List<SocketChannel> writers = new ArrayList<>();
        for (int index = 0; index < connectionCount; index++) {
            writers.add(connectSocket());
            writers.getLast().configureBlocking(false).register(results, SelectionKey.OP_READ);
            acceptSocket().configureBlocking(false).register(requests, SelectionKey.OP_READ);
        }
        addThread(otherThreads, POLL_INTERVAL_NANOS, new WriterStep(writers, results, requestsPerSecond));
        List<Sink> sinks = List.of(
                openFile(true),
                connectSink(serverThreads, openFile(true)),
                connectSink(serverThreads, openFile(true)),
                connectSink(otherThreads, _ -> {}),
                connectSink(otherThreads, openFile(false)));
        ByteBuffer entry = ByteBuffer.allocateDirect(BUFFER_BYTES);
        ByteBuffer result = ByteBuffer.allocateDirect(RESULT_BYTES);
        addThread(serverThreads, POLL_INTERVAL_NANOS, () -> {
            for (SocketChannel socket : pollSockets(requests)) {
                if (socket.read(entry) > 0) {
                    socket.write(result.clear());
                }
            }
            for (Sink sink : sinks) {
                sink.write(entry.slice(0, entry.position()));
            }
            receivedBytes.add(entry.position());
            entry.clear();
        });
    }

    /** Sends the requests that are due, on each socket in turn, and discards the results. */
    private final class WriterStep implements Step {
        private final ByteBuffer buffer = ByteBuffer.allocateDirect(requestBytes);
        private final List<SocketChannel> sockets;
        private final Selector results;
        private final double requestsPerSecond;
        private long lastNanos = System.nanoTime();
        private double dueCount;
        private int nextIndex;

        WriterStep(List<SocketChannel> sockets, Selector results, double requestsPerSecond) {
            this.sockets = sockets;
            this.results = results;
            this.requestsPerSecond = requestsPerSecond;
        }

        @Override
        public void run() throws IOException {
            long nowNanos = System.nanoTime();
            dueCount = Math.min(dueCount + (nowNanos - lastNanos) / 1e9 * requestsPerSecond, 4.0 * sockets.size());
            lastNanos = nowNanos;
            for (; dueCount >= 1; dueCount--) {
                sockets.get(nextIndex++ % sockets.size()).write(buffer.clear());
            }
            for (SocketChannel socket : pollSockets(results)) {
                socket.read(buffer.clear());
            }
        }
    }

    private static List<SocketChannel> pollSockets(Selector selector) throws IOException {
        List<SocketChannel> sockets = new ArrayList<>();
        selector.selectNow(key -> sockets.add((SocketChannel) key.channel()));
        return sockets;
    }

    /** A recycled file is overwritten, as a journal's is. Any other gets new pages, as an object does. */
    private Sink openFile(boolean recycled) throws IOException {
        FileChannel file = FileChannel.open(
                Files.createTempFile(directory, "floor", ""),
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        if (recycled) {
            ByteBuffer zeros = ByteBuffer.allocateDirect(BUFFER_BYTES);
            while (file.position() < FILE_BYTES) {
                file.write(zeros.clear());
            }
        }
        return bytes -> {
            if (file.position() >= FILE_BYTES) {
                (recycled ? file : file.truncate(0)).position(0);
            }
            file.write(bytes);
        };
    }

    /** Returns a socket whose input a new member of {@code threads} passes to {@code destination}. */
    private Sink connectSink(List<Thread> threads, Sink destination) throws IOException {
        SocketChannel sender = connectSocket();
        SocketChannel receiver = acceptSocket();
        ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
        addThread(threads, 0, () -> {
            receiver.read(buffer.clear());
            destination.write(buffer.flip());
        });
        return sender::write;
    }

    private SocketChannel connectSocket() throws IOException {
        return SocketChannel.open(listener.getLocalAddress()).setOption(StandardSocketOptions.TCP_NODELAY, true);
    }

    private SocketChannel acceptSocket() throws IOException {
        return listener.accept().setOption(StandardSocketOptions.TCP_NODELAY, true);
    }

    private static void addThread(List<Thread> threads, long intervalNanos, Step step) {
        threads.add(Thread.ofPlatform().daemon().unstarted(() -> {
            try {
                while (true) {
                    long nextNanos = System.nanoTime() + intervalNanos;
                    step.run();
                    LockSupport.parkNanos(nextNanos - System.nanoTime());
                }
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }));
    }

    private static double sumCpuSeconds(List<Thread> threads) {
        return threads.stream()
                .mapToDouble(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()) / 1e9)
                .sum();
    }
}
