package io.tierstream.bench;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Draws the timeline of a report as an SVG image: one panel for each series, over a common time axis. */
public final class TimelinePlot {
    private static final int WIDTH = 800;
    private static final int LEFT = 72;
    private static final int RIGHT = WIDTH - 24;
    private static final int TITLE_HEIGHT = 40;
    private static final int PANEL_HEIGHT = 120;
    private static final int AXIS_HEIGHT = 48;
    private static final List<Series> SERIES = List.of(
            new Series("event_count", "Offered load (events/s)", "#1f6feb"),
            new Series("segment_count", "Active segments", "#1a7f37"),
            new Series("p99_ms", "Append p99 of each second (ms)", "#bc4c00"));

    private final List<? extends Map<?, ?>> rows;
    private final SvgImage image = new SvgImage(WIDTH, SERIES.size() * (TITLE_HEIGHT + PANEL_HEIGHT) + AXIS_HEIGHT);

    private record Series(String field, String title, String color) {}

    private TimelinePlot(List<? extends Map<?, ?>> rows) {
        this.rows = rows;
    }

    /** Returns the image of {@code timeline}, which has one row for each second. A row may lack any series. */
    public static String createSvg(List<?> timeline) {
        return new TimelinePlot(timeline.stream().map(row -> (Map<?, ?>) row).toList()).drawImage();
    }

    private String drawImage() {
        int bottom = SERIES.size() * (TITLE_HEIGHT + PANEL_HEIGHT);
        long stepSeconds = computeStep(rows.size() / 12.0);
        for (int index = 0; index < SERIES.size(); index++) {
            drawPanel(SERIES.get(index), (index + 1) * (TITLE_HEIGHT + PANEL_HEIGHT), stepSeconds);
        }
        for (long second = 0; second <= rows.size(); second += stepSeconds) {
            image.addElement(
                    "<text x='%.1f' y='%d' text-anchor='middle'>%d</text>", getX((double) second), bottom + 18, second);
        }
        image.addElement("<text x='%d' y='%d' text-anchor='middle'>Time (s)</text>", (LEFT + RIGHT) / 2, bottom + 38);
        return image.getText();
    }

    private void drawPanel(Series series, int bottom, long stepSeconds) {
        List<? extends Map<?, ?>> seriesRows =
                rows.stream().filter(row -> row.containsKey(series.field)).toList();
        double maxValue = seriesRows.stream()
                .mapToDouble(row -> getValue(row, series.field))
                .reduce(1, Math::max);
        long step = computeStep(maxValue / 5);
        double topValue = Math.ceil(maxValue / step) * step;
        int top = bottom - PANEL_HEIGHT;
        image.addElement("<text x='%d' y='%d' font-weight='bold'>%s</text>", LEFT, top - 10, series.title);
        for (long value = 0; value <= topValue; value += step) {
            double y = bottom - value / topValue * PANEL_HEIGHT;
            image.addElement("<path d='M%d %.1fH%d' stroke='#d8dee4'/>", LEFT, y, RIGHT);
            image.addElement("<text x='%d' y='%.1f' text-anchor='end'>%,d</text>", LEFT - 8, y + 4, value);
        }
        for (long second = 0; second <= rows.size(); second += stepSeconds) {
            image.addElement("<path d='M%.1f %dV%d' stroke='#d8dee4'/>", getX((double) second), top, bottom);
        }
        String points = seriesRows.stream()
                .map(row -> String.format(
                        Locale.ROOT,
                        "%.1f,%.1f",
                        getX(getValue(row, "second") + 0.5),
                        bottom - getValue(row, series.field) / topValue * PANEL_HEIGHT))
                .collect(Collectors.joining(" "));
        image.addElement("<polyline points='%s' fill='none' stroke='%s' stroke-width='2'/>", points, series.color);
    }

    private double getX(double second) {
        return LEFT + second / rows.size() * (RIGHT - LEFT);
    }

    static double getValue(Map<?, ?> row, String field) {
        return row.get(field) instanceof Number number ? number.doubleValue() : 0;
    }

    /** Returns the least of 1, 2, 5, 10, 20, 50 and so on that is at least {@code minStep}. */
    static long computeStep(double minStep) {
        for (long power = 1; true; power *= 10) {
            for (long step : new long[] {power, 2 * power, 5 * power}) {
                if (step >= minStep) {
                    return step;
                }
            }
        }
    }
}
