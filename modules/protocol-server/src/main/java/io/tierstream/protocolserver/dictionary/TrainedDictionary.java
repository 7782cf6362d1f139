package io.tierstream.protocolserver.dictionary;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.model.Bytes;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A dictionary for {@link PackedValue}s.
 *
 * @param cost the fraction of their length to which it shrank values that it had not seen, with a discount for template frames
 * @param sampleCount the size of the last sample for which alternatives were trained
 */
public record TrainedDictionary(Bytes content, double cost, int sampleCount) {
    /** A smaller rise of the cost can be the noise of a sample. */
    private static final double SIGNIFICANT_FACTOR = 1.15;

    /** The gain on the same values that is worth a change of dictionary in every writer, container and reader. */
    private static final double MIN_GAIN_FACTOR = 1.05;

    /** A template frame takes about a third of zstd's time, which is worth 12% more bytes. */
    private static final double TEMPLATE_BYTE_COST = 1 / 1.12;

    /** Twice this size shrinks 1 KB events by only a few percent more, and every log entry holds a copy. */
    private static final int ZSTD_CONTENT_BYTES = 2 << 10;

    /** More samples make zstd's training slower, and its dictionary no better. */
    private static final int MAX_ZSTD_SAMPLE_COUNT = 64;

    /** One sample in this many judges the dictionaries, instead of training them. */
    private static final int TEST_SAMPLE_DIVISOR = 4;

    /**
     * Returns the dictionary that suits {@code samples}: {@code current} or a new one, or null if none is useful. It trains, which
     * takes some 30 ms, only if the payload has changed or there are twice as many samples as before.
     */
    public static @Nullable TrainedDictionary chooseDictionary(
            @Nullable TrainedDictionary current, List<byte[]> samples) {
        if (current != null && samples.size() < 2 * current.sampleCount && current.suitsSamples(samples)) {
            return current;
        }
        double joinedFraction = measureJoinedFraction(samples);
        if (joinedFraction > PackedValue.MAX_USEFUL_FRACTION) {
            return null;
        }
        List<byte[]> tests = samples.subList(0, samples.size() / TEST_SAMPLE_DIVISOR);
        TrainedDictionary best = null;
        double requiredCost = PackedValue.MAX_USEFUL_FRACTION;
        if (current != null) {
            double cost = measureCost(current.content, tests);
            best = cost <= requiredCost ? new TrainedDictionary(current.content, cost, samples.size()) : null;
            requiredCost = Math.min(requiredCost, cost / MIN_GAIN_FACTOR);
        }
        List<byte[]> examples = samples.subList(tests.size(), samples.size());
        List<Supplier<@Nullable Bytes>> trainers = List.of(
                () -> TemplateTrainer.trainTemplates(examples, PackedValue.MAX_DICTIONARY_BYTES),
                () -> trainZstd(examples));
        for (Supplier<@Nullable Bytes> trainer : trainers) {
            Bytes content = trainer.get();
            double cost = content == null ? Double.MAX_VALUE : measureCost(content, tests);
            if (content != null && cost <= requiredCost) {
                best = new TrainedDictionary(content, cost, samples.size());
                requiredCost = cost;
            }
            if (requiredCost <= joinedFraction) {
                break; // zstd's training maps megabytes, and its single values would not be shorter than the joined
                // ones.
            }
        }
        return best;
    }

    /**
     * Like {@link #chooseDictionary}, in about 3 ms for 32 JSON values: it takes any useful templates that are better than
     * {@code current}. The next call of that method compares them with the alternatives.
     */
    public static @Nullable TrainedDictionary chooseInterimDictionary(TrainedDictionary current, List<byte[]> samples) {
        if (current.suitsSamples(samples)) {
            return current;
        }
        List<byte[]> tests = samples.subList(0, samples.size() / TEST_SAMPLE_DIVISOR);
        Bytes templates = TemplateTrainer.trainTemplates(
                samples.subList(tests.size(), samples.size()), PackedValue.MAX_DICTIONARY_BYTES);
        if (templates != null) {
            double cost = measureCost(templates, tests);
            if (cost
                    <= Math.min(
                            PackedValue.MAX_USEFUL_FRACTION,
                            measureCost(current.content, tests) / SIGNIFICANT_FACTOR)) {
                return new TrainedDictionary(templates, cost, 0);
            }
        }
        return chooseDictionary(current, samples);
    }

    /** Returns a writer's untrusted dictionary, which {@link #chooseDictionary} keeps unless it trains a better one. */
    public static TrainedDictionary adoptDictionary(Bytes content) {
        return new TrainedDictionary(content, 0, 0);
    }

    /** Returns whether this dictionary packs {@code samples} significantly better than the untrusted {@code other}. */
    public boolean isBetterThan(Bytes other, List<byte[]> samples) {
        return measureCost(content, samples) * SIGNIFICANT_FACTOR < measureCost(other, samples);
    }

    private boolean suitsSamples(List<byte[]> samples) {
        return measureCost(content, samples) <= cost * SIGNIFICANT_FACTOR;
    }

    private static double measureJoinedFraction(List<byte[]> samples) {
        var joined = new ByteArrayOutputStream();
        samples.forEach(joined::writeBytes);
        return (double) Zstd.compress(joined.toByteArray(), PackedValue.LEVEL).length / joined.size();
    }

    private static @Nullable Bytes trainZstd(List<byte[]> samples) {
        byte[] buffer = new byte[ZSTD_CONTENT_BYTES];
        byte[][] zstdSamples = samples.stream().limit(MAX_ZSTD_SAMPLE_COUNT).toArray(byte[][]::new);
        long length = Zstd.trainFromBuffer(zstdSamples, buffer, false, PackedValue.LEVEL);
        return Zstd.isError(length) ? null : Bytes.copyOf(buffer, (int) length);
    }

    private static double measureCost(Bytes content, List<byte[]> samples) {
        double packedCost = 0;
        long plainBytes = 0;
        for (byte[] sample : samples) {
            byte[] packed;
            try {
                packed = PackedValue.packValue(content, sample);
            } catch (ZstdException exception) {
                return Double.MAX_VALUE; // An adopted dictionary is malformed.
            }
            boolean templateFrame = PackedValue.isTemplateFrame(Unpooled.wrappedBuffer(packed), 0);
            packedCost += packed.length * (templateFrame ? TEMPLATE_BYTE_COST : 1);
            plainBytes += sample.length;
        }
        return packedCost / plainBytes;
    }
}
