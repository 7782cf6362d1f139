package io.tierstream.protocol.netty;

import static io.tierstream.protocol.netty.TransportFixture.runOnLoop;

import com.sun.management.OperatingSystemMXBean;
import io.netty.buffer.AdaptiveByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.netty.TransportFixture.Transport;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Produces the figures of {@code journal/transport.md}. Arguments: {@code stream TRANSPORT PAYLOAD_BYTES IN_FLIGHT_COUNT},
 * {@code allocate ALLOCATOR MIN_BYTES MAX_BYTES}, {@code schedule} or {@code idle CONNECTION_COUNT}.
 */
final class TransportBenchmark {
    private static final long PHASE_MILLIS = 2_000;

    private final AtomicLong operationCount = new AtomicLong();
    private final AtomicLong byteCount = new AtomicLong();

    public static void main(String[] arguments) throws Exception {
        if (arguments[0].equals("idle")) {
            printIdleMemory(Integer.parseInt(arguments[1]));
            return;
        }
        var benchmark = new TransportBenchmark();
        switch (arguments[0]) {
            case "stream" ->
                benchmark.startStreaming(
                        new TransportFixture(Transport.valueOf(arguments[1])),
                        Integer.parseInt(arguments[2]),
                        Integer.parseInt(arguments[3]));
            case "allocate" ->
                benchmark.startAllocating(
                        createAllocator(arguments[1]), Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
            default -> benchmark.startScheduling();
        }
        benchmark.printRates(String.join(" ", arguments));
    }

    /** Keeps {@code inFlightCount} messages in flight, each of which the receiver acknowledges. */
    private void startStreaming(TransportFixture fixture, int payloadBytes, int inFlightCount) {
        ByteBuf payload = TransportFixture.createPayload(payloadBytes);
        fixture.server.register(
                Service.JOURNAL, fixture.serverLoop, accepted -> createHandler(source -> source.send(new Success())));
        ConnectionHandler sender = createHandler(source -> {
            recordOperation(payloadBytes);
            source.send(new Append(payload.retainedSlice()));
        });
        runOnLoop(fixture.clientLoop, () -> {
            Connection connection = fixture.clientLoop.connect(fixture.server.getAddress(), Service.JOURNAL, sender);
            for (int index = 0; index < inFlightCount; index++) {
                connection.send(new Append(payload.retainedSlice()));
            }
        });
    }

    /** Allocates and fills buffers of random sizes, and releases each after three later ones. */
    private void startAllocating(ByteBufAllocator allocator, int minBytes, int maxBytes) {
        var random = new Random(1);
        ByteBuf source = TransportFixture.createPayload(minBytes / 16);
        Queue<ByteBuf> liveBuffers = new ArrayDeque<>();
        repeatTask(loop -> {
            ByteBuf buffer = allocator.directBuffer(random.nextInt(minBytes, maxBytes));
            while (buffer.isWritable(source.capacity())) {
                buffer.writeBytes(source, 0, source.capacity());
            }
            recordOperation(buffer.readableBytes());
            liveBuffers.add(buffer);
            if (liveBuffers.size() > 3) {
                liveBuffers.remove().release();
            }
        });
    }

    /** Schedules and cancels timers while 40,000 others are pending. */
    private void startScheduling() {
        repeatTask(loop -> {
            for (int index = 0; index < 1_000; index++) {
                var timer = loop.schedule(loop.getRandom().nextLong(1L << 40, 1L << 41), () -> {});
                if (operationCount.incrementAndGet() > 40_000) {
                    timer.cancel();
                }
            }
        });
    }

    /** Measures both ends of connections that have each carried one large message. */
    private static void printIdleMemory(int connectionCount) throws IOException {
        var fixture = new TransportFixture(Transport.DEFAULT_SOCKETS);
        long startBytes = measureUsedBytes();
        long startNanos = System.nanoTime();
        for (int index = 0; index < connectionCount; index++) {
            fixture.connect(Service.JOURNAL).send(new Append(TransportFixture.createPayload(40_000)));
            fixture.takeAcceptedEndpoint().takeMessage().release();
        }
        System.out.printf(
                "idle: %d us per connection, %d bytes for its two ends%n",
                (System.nanoTime() - startNanos) / 1_000 / connectionCount,
                (measureUsedBytes() - startBytes) / connectionCount);
    }

    private static long measureUsedBytes() {
        var memory = ManagementFactory.getMemoryMXBean();
        memory.gc();
        return memory.getHeapMemoryUsage().getUsed()
                + ((PooledByteBufAllocator) NettyRuntime.getAllocator())
                        .metric()
                        .usedDirectMemory();
    }

    private static void repeatTask(Consumer<EventLoop> task) {
        EventLoop loop = new NettyRuntime(Throwable::printStackTrace).createLoop("benchmark");
        loop.execute(new Runnable() {
            @Override
            public void run() {
                task.accept(loop);
                loop.execute(this);
            }
        });
    }

    private static ByteBufAllocator createAllocator(String name) {
        return switch (name) {
            case "pooled" -> PooledByteBufAllocator.DEFAULT;
            case "pooled-128MiB" -> new PooledByteBufAllocator(true, 0, 4, 8192, 14, 256, 64, false);
            case "adaptive" -> new AdaptiveByteBufAllocator();
            default -> NettyRuntime.getAllocator();
        };
    }

    private static ConnectionHandler createHandler(Consumer<Connection> messageListener) {
        return new ConnectionHandler() {
            @Override
            public void onMessage(Connection connection, Message message) {
                message.release();
                messageListener.accept(connection);
            }

            @Override
            public void onClosed(Connection connection) {
                throw new IllegalStateException("the connection was closed during the benchmark");
            }
        };
    }

    private void recordOperation(int operationBytes) {
        operationCount.incrementAndGet();
        byteCount.addAndGet(operationBytes);
    }

    private void printRates(String label) throws InterruptedException {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        Thread.sleep(PHASE_MILLIS);
        long startNanos = System.nanoTime();
        long startCpuNanos = system.getProcessCpuTime();
        long startOperationCount = operationCount.get();
        long startByteCount = byteCount.get();
        Thread.sleep(PHASE_MILLIS);
        double elapsedNanos = (double) (System.nanoTime() - startNanos);
        double cpuNanos = (double) (system.getProcessCpuTime() - startCpuNanos);
        long operations = operationCount.get() - startOperationCount;
        long bytes = byteCount.get() - startByteCount;
        System.out.printf(
                "%s: %.0f operations/s, %.2f core-us/operation, %.2f GB/s, %.3f core-s/GB%n",
                label,
                operations * 1e9 / elapsedNanos,
                cpuNanos / 1e3 / operations,
                bytes / elapsedNanos,
                cpuNanos / bytes);
    }
}
