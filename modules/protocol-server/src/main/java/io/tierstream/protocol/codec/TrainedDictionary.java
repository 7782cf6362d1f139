package io.tierstream.protocol.codec;

import com.github.luben.zstd.Zstd;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.template.TemplateTrainer;
import java.io.ByteArrayOutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A dictionary for {@link PackedValue}s, and the fraction of their length to which it shrank values that it had not seen. */
public record TrainedDictionary(Bytes content, double fraction) {
    /** A smaller change of the fraction can be the noise of a sample. */
    private static final double SIGNIFICANT_FACTOR = 1.15;

    /** Twice this size shrinks 1 KB events by only a few percent more, and every log entry holds a copy. */
    private static final int CONTENT_BYTES = 2 << 10;

    /** Templates take about a quarter of zstd's time, so they are chosen unless their values are this much longer. */
    private static final double MAX_TEMPLATES_FACTOR = 1.1;

    /** One sample in this many judges the dictionary, instead of training it. */
    private static final int TEST_SAMPLE_DIVISOR = 8;

    /**
     * Returns the dictionary that suits {@code samples}: {@code current} or a new one, or null if none is useful. Training
     * takes about 10 ms.
     */
    public static @Nullable TrainedDictionary chooseDictionary(
            @Nullable TrainedDictionary current, List<byte[]> samples) {
        double currentFraction = current == null ? 1 : measureFraction(current.content, samples);
        if (current != null && currentFraction <= current.fraction * SIGNIFICANT_FACTOR) {
            return current;
        }
        TrainedDictionary trained = isCompressible(samples) ? trainDictionary(samples) : null;
        if (trained != null
                && trained.fraction
                        <= Math.min(PackedValue.MAX_USEFUL_FRACTION, currentFraction / SIGNIFICANT_FACTOR)) {
            return trained;
        }
        return current == null || currentFraction > PackedValue.MAX_USEFUL_FRACTION
                ? null
                : new TrainedDictionary(current.content, currentFraction);
    }

    private static boolean isCompressible(List<byte[]> samples) {
        var joined = new ByteArrayOutputStream();
        samples.forEach(joined::writeBytes);
        return Zstd.compress(joined.toByteArray(), PackedValue.LEVEL).length
                <= joined.size() * PackedValue.MAX_USEFUL_FRACTION;
    }

    private static @Nullable TrainedDictionary trainDictionary(List<byte[]> samples) {
        List<byte[]> tests = samples.subList(0, samples.size() / TEST_SAMPLE_DIVISOR);
        List<byte[]> examples = samples.subList(tests.size(), samples.size());
        TrainedDictionary zstd = judgeContent(trainZstd(examples), tests);
        TrainedDictionary templates =
                judgeContent(TemplateTrainer.trainTemplates(examples, PackedValue.MAX_DICTIONARY_BYTES), tests);
        return templates != null && (zstd == null || templates.fraction <= zstd.fraction * MAX_TEMPLATES_FACTOR)
                ? templates
                : zstd;
    }

    private static @Nullable Bytes trainZstd(List<byte[]> samples) {
        byte[] buffer = new byte[CONTENT_BYTES];
        long length = Zstd.trainFromBuffer(samples.toArray(byte[][]::new), buffer, false, PackedValue.LEVEL);
        return Zstd.isError(length) ? null : Bytes.copyOf(buffer, (int) length);
    }

    private static @Nullable TrainedDictionary judgeContent(@Nullable Bytes content, List<byte[]> tests) {
        return content == null ? null : new TrainedDictionary(content, measureFraction(content, tests));
    }

    private static double measureFraction(Bytes content, List<byte[]> samples) {
        return (double) samples.stream()
                        .mapToInt(sample -> PackedValue.packValue(content, sample).length)
                        .sum()
                / samples.stream().mapToInt(sample -> sample.length).sum();
    }
}
