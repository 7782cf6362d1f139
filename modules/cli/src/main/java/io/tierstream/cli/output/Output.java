package io.tierstream.cli.output;

import io.tierstream.text.JsonText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Prints results to standard output, as tables or as JSON. */
public final class Output {
    private static final String[] SIZE_UNITS = {"B", "kB", "MB", "GB", "TB", "PB", "EB"};

    private Output() {}

    /** Prints left-aligned columns. A null cell is printed as a dash. */
    public static void printTable(List<? extends List<? extends @Nullable Object>> rows) {
        List<Integer> widths = new ArrayList<>();
        for (var row : rows) {
            for (int index = 0; index < row.size(); index++) {
                if (index == widths.size()) {
                    widths.add(0);
                }
                widths.set(
                        index,
                        Math.max(widths.get(index), formatCell(row.get(index)).length()));
            }
        }
        for (var row : rows) {
            var line = new StringBuilder();
            for (int index = 0; index < row.size(); index++) {
                String cell = formatCell(row.get(index));
                line.append(cell).repeat(' ', widths.get(index) - cell.length() + 2);
            }
            System.out.println(line.toString().stripTrailing());
        }
    }

    /** Prints one JSON object of maps, lists, strings, numbers, booleans and nulls. */
    public static void printJson(Map<String, ? extends @Nullable Object> object) throws IOException {
        System.out.println(JsonText.formatObject(object));
    }

    /** Formats a size approximately, in decimal units. */
    public static String formatSize(long byteCount) {
        int unitIndex = byteCount < 1000 ? 0 : (int) Math.log10((double) byteCount) / 3;
        return String.format(
                Locale.ROOT,
                unitIndex == 0 ? "%.0f %s" : "%.1f %s",
                byteCount / Math.pow(1000, unitIndex),
                SIZE_UNITS[unitIndex]);
    }

    private static String formatCell(@Nullable Object cell) {
        return cell == null ? "-" : ControlCharacters.escapeText(cell.toString());
    }
}
