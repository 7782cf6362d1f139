package io.tierstream.protocolserver.dictionary;

import io.tierstream.protocol.template.Edge;
import io.tierstream.protocol.template.TemplateEncoder;
import java.util.ArrayList;
import java.util.List;

/**
 * The content of a scalar as constants that alternate with fields of one kind, as in {@code 2027-01-15T08:00:00Z}.
 *
 * @param constants one more than the fields; the first and the last may be empty
 */
record FieldPattern(Edge.Kind kind, List<String> constants) {
    /** Shorter runs of hexadecimal digits are parts of words. */
    private static final int MIN_HEX_LENGTH = 4;

    /** {@code kind} is {@code DECIMAL} or {@code HEX}. Each field ends where {@link TemplateEncoder} ends it. */
    static FieldPattern findPattern(Edge.Kind kind, String content) {
        List<String> constants = new ArrayList<>();
        int constantIndex = 0;
        for (int index = 0; index < content.length(); ) {
            int endIndex = kind == Edge.Kind.HEX ? findHexEnd(content, index) : findDecimalEnd(content, index);
            if (endIndex > index) {
                constants.add(content.substring(constantIndex, index));
                constantIndex = endIndex;
            }
            index = endIndex + 1;
        }
        constants.add(content.substring(constantIndex));
        return new FieldPattern(kind, constants);
    }

    int getFieldCount() {
        return constants.size() - 1;
    }

    /** A field starts with a digit, or with the sign of the whole content. */
    private static int findDecimalEnd(String content, int index) {
        int endIndex = index;
        if (isInRange(content, index, '0', '9') || (index == 0 && content.startsWith("-"))) {
            while (isInRange(content, endIndex, '-', '<')) {
                endIndex++;
            }
        }
        return endIndex;
    }

    private static int findHexEnd(String content, int index) {
        int endIndex = index;
        while (isInRange(content, endIndex, '0', '9') || isInRange(content, endIndex, 'a', 'f')) {
            endIndex++;
        }
        return endIndex - index >= MIN_HEX_LENGTH ? endIndex : index;
    }

    private static boolean isInRange(String content, int index, char min, char max) {
        return index < content.length() && content.charAt(index) >= min && content.charAt(index) <= max;
    }
}
