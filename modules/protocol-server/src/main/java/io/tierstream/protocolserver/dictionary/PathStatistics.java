package io.tierstream.protocolserver.dictionary;

import io.tierstream.protocol.template.Edge;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The strings that samples have at one JSON path. */
final class PathStatistics {
    /** Fewer occurrences can be chance. */
    private static final int MIN_COUNT = 4;

    /** Each field is a step, so text with more runs of digits is faster as one field. */
    private static final int MAX_FIELD_COUNT = 8;

    /** A string with more digits is a time or a counter, which is constant only within a sample. */
    private static final int MAX_CONSTANT_DIGIT_COUNT = 9;

    private final Map<String, Integer> contentCounts = new HashMap<>();
    private final Map<FieldPattern, Integer> patternCounts = new HashMap<>();
    private int stringCount;

    void addString(String content) {
        stringCount++;
        contentCounts.merge(content, 1, Integer::sum);
        countPattern(FieldPattern.findPattern(Edge.Kind.DECIMAL, content));
        countPattern(FieldPattern.findPattern(Edge.Kind.HEX, content));
    }

    /** Returns whether {@code content} is frequent enough to be a constant. */
    boolean isFrequent(String content) {
        return contentCounts.getOrDefault(content, 0) >= Math.max(MIN_COUNT, stringCount / 24)
                && content.chars().filter(Character::isDigit).count() <= MAX_CONSTANT_DIGIT_COUNT;
    }

    /** Returns the more frequent of the two patterns of {@code content}, or null if both are rare. */
    @Nullable
    FieldPattern findFrequentPattern(String content) {
        FieldPattern decimal = FieldPattern.findPattern(Edge.Kind.DECIMAL, content);
        FieldPattern hex = FieldPattern.findPattern(Edge.Kind.HEX, content);
        int decimalCount = patternCounts.getOrDefault(decimal, 0);
        int hexCount = patternCounts.getOrDefault(hex, 0);
        if (Math.max(decimalCount, hexCount) < Math.max(MIN_COUNT, stringCount / 8)) {
            return null;
        }
        // The samples may all have the same id, whose letters are then no constants.
        boolean prefersHex = hexCount > decimalCount
                || (hexCount == decimalCount && countConstantBytes(hex) < countConstantBytes(decimal));
        return prefersHex ? hex : decimal;
    }

    private void countPattern(FieldPattern pattern) {
        if (pattern.getFieldCount() > 0 && pattern.getFieldCount() <= MAX_FIELD_COUNT) {
            patternCounts.merge(pattern, 1, Integer::sum);
        }
    }

    private static int countConstantBytes(FieldPattern pattern) {
        return String.join("", pattern.constants()).length();
    }
}
