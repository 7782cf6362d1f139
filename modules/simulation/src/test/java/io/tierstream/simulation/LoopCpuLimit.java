package io.tierstream.simulation;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.event.AppendBatch;
import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.AppendMessage.CompressedAppend;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Gives append requests a CPU cost. After an iteration, a loop is busy for the plain bytes that it has read, at
 * {@code bytesPerSecond}. All other work, including forwarding, is free, and the process's other loops keep running.
 */
final class LoopCpuLimit {
    private final SimulatedWorld world;
    private final long bytesPerSecond;
    private final Map<EventLoop, Long> busyEndNanosByLoop = new HashMap<>();
    private long iterationBytes;

    LoopCpuLimit(SimulatedWorld world, long bytesPerSecond) {
        this.world = world;
        this.bytesPerSecond = bytesPerSecond;
        world.getNetwork().addObserver((_, _, service, message) -> {
            if (service.kind() == Service.Kind.CONTAINER) {
                iterationBytes += countPlainBytes(message);
            }
        });
    }

    void limitProcess(SimulatedProcess process) {
        process.setIterationRunner(iteration -> {
            EventLoop loop = getLoop(iteration);
            long delayNanos = busyEndNanosByLoop.getOrDefault(loop, 0L) - world.getNanos();
            if (delayNanos > 0) {
                world.schedule(delayNanos, () -> runIteration(loop, iteration));
            } else {
                runIteration(loop, iteration);
            }
        });
    }

    private void runIteration(EventLoop loop, Runnable iteration) {
        iterationBytes = 0;
        iteration.run();
        long costNanos = TimeUnit.SECONDS.toNanos(iterationBytes) / bytesPerSecond;
        busyEndNanosByLoop.put(loop, world.getNanos() + costNanos);
    }

    private static int countPlainBytes(Message message) {
        if (message instanceof CompressedAppend compressed) {
            Append append = compressed.decompressBatches();
            int byteCount = countPlainBytes(append);
            append.release();
            return byteCount;
        }
        return message instanceof Append(ByteBuf batches)
                ? batches.readableBytes() + AppendBatch.validateAll(batches)
                : 0;
    }

    /** An iteration is a method reference, whose only field is its loop. */
    private static EventLoop getLoop(Runnable iteration) {
        Field receiver = iteration.getClass().getDeclaredFields()[0];
        receiver.setAccessible(true);
        try {
            return (EventLoop) receiver.get(iteration);
        } catch (IllegalAccessException exception) {
            throw new LinkageError("cannot read field=" + receiver, exception);
        }
    }
}
