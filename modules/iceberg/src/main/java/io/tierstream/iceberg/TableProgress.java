package io.tierstream.iceberg;

import io.tierstream.protocol.message.IcebergMessage.LogPosition;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.util.PropertyUtil;

/**
 * What the next version of a table continues from. It is stored in the table's properties.
 *
 * @param sequences for each container, the end of the changes that the table reflects
 * @param logPositions for each container, a prefix of its log with everything that the table reflects
 * @param pendingChunks the chunks with events that follow the cut, each with one of its append times
 * @param unappendedChunks the chunks with slices that no {@code append} has yet, each with its {@linkplain AppendBuilder mask}. Compaction may have removed them.
 */
record TableProgress(
        String clusterId,
        long startMicros,
        Map<Integer, Long> sequences,
        Map<Integer, LogPosition> logPositions,
        Map<String, Long> pendingChunks,
        Map<String, BigInteger> unappendedChunks) {
    static final TableProgress NONE = new TableProgress("", Long.MIN_VALUE, Map.of(), Map.of(), Map.of(), Map.of());

    private static final String CLUSTER_ID = "tierstream.cluster-id";
    private static final String START_MICROS = "tierstream.start-micros";
    private static final String SEQUENCES = "tierstream.change-sequences";
    private static final String LOG_POSITIONS = "tierstream.log-positions";
    private static final String PENDING_CHUNKS = "tierstream.pending-chunks";
    private static final String UNAPPENDED_CHUNKS = "tierstream.unappended-chunks";

    static TableProgress parseProperties(Map<String, String> properties) {
        return new TableProgress(
                properties.getOrDefault(CLUSTER_ID, ""),
                PropertyUtil.propertyAsLong(properties, START_MICROS, Long.MIN_VALUE),
                parsePairs(properties.getOrDefault(SEQUENCES, ""), Integer::valueOf, Long::valueOf),
                parsePairs(properties.getOrDefault(LOG_POSITIONS, ""), Integer::valueOf, TableProgress::parsePosition),
                parsePairs(properties.getOrDefault(PENDING_CHUNKS, ""), key -> key, Long::valueOf),
                parsePairs(
                        properties.getOrDefault(UNAPPENDED_CHUNKS, ""), key -> key, mask -> new BigInteger(mask, 16)));
    }

    /** Returns whether a later version has rows to add without any further change of the chunks. */
    boolean hasLaterRows() {
        return !pendingChunks.isEmpty() || !unappendedChunks.isEmpty();
    }

    Map<String, String> formatProperties() {
        return Map.of(
                CLUSTER_ID, clusterId,
                START_MICROS, Long.toString(startMicros),
                SEQUENCES, formatPairs(sequences),
                LOG_POSITIONS, formatPairs(logPositions, TableProgress::formatPosition),
                PENDING_CHUNKS, formatPairs(pendingChunks),
                UNAPPENDED_CHUNKS, formatPairs(unappendedChunks, mask -> mask.toString(16)));
    }

    /** Returns {@code KEY:VALUE,...}. No key contains either separator. */
    static String formatPairs(Map<?, Long> pairs) {
        return formatPairs(pairs, String::valueOf);
    }

    private static String formatPosition(LogPosition position) {
        return position.ownerEpoch() + "/" + position.incarnationId() + "/" + position.endIndex();
    }

    private static LogPosition parsePosition(String text) {
        String[] parts = text.split("/", -1);
        return new LogPosition(Long.parseLong(parts[0]), Long.parseLong(parts[1]), Long.parseLong(parts[2]));
    }

    private static <V> String formatPairs(Map<?, V> pairs, Function<V, String> valueFormatter) {
        return pairs.entrySet().stream()
                .map(pair -> pair.getKey() + ":" + valueFormatter.apply(pair.getValue()))
                .collect(Collectors.joining(","));
    }

    private static <K, V> Map<K, V> parsePairs(
            String text, Function<String, K> keyParser, Function<String, V> valueParser) {
        return Arrays.stream(text.split(","))
                .filter(pair -> !pair.isEmpty())
                .map(pair -> pair.split(":"))
                .collect(Collectors.toMap(pair -> keyParser.apply(pair[0]), pair -> valueParser.apply(pair[1])));
    }
}
