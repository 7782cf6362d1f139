package io.tierstream.bench;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Draws the trials of a {@link RateSearch} as an SVG image: latency, on a logarithmic axis, against throughput. */
public final class LatencyPlot {
    private static final int WIDTH = 800;
    private static final int LEFT = 72;
    private static final int RIGHT = WIDTH - 40;
    private static final int TOP = 56;
    private static final int BOTTOM = 400;
    private static final int LEGEND_SPACING = 170;
    private static final int TARGET_MILLIS = 20;
    private static final double MIN_MILLIS = 0.1;
    private static final String RATE_FIELD = "throughput_events_per_s";
    private static final List<Series> SERIES = List.of(
            new Series("append_p50_ms", "Append p50", "#1f6feb"),
            new Series("append_p99_ms", "Append p99", "#bc4c00"),
            new Series("worst_window_p99_ms", "Worst 10 s window p99", "#cf222e"),
            new Series("tail_p99_ms", "Tail delivery p99", "#1a7f37"));

    private final List<? extends Map<?, ?>> rows;
    private final SvgImage image = new SvgImage(WIDTH, BOTTOM + 48);
    private final long rateStep;
    private final double maxRate;
    private final double maxMillis;

    private record Series(String field, String title, String color) {}

    private LatencyPlot(List<? extends Map<?, ?>> rows) {
        this.rows = rows;
        rateStep = TimelinePlot.computeStep(findMaxValue(RATE_FIELD) / 7);
        maxRate = Math.ceil(findMaxValue(RATE_FIELD) / rateStep) * rateStep;
        double latency = SERIES.stream()
                .mapToDouble(series -> findMaxValue(series.field))
                .reduce(TARGET_MILLIS, Math::max);
        maxMillis = Math.pow(10, Math.ceil(Math.log10(latency)));
    }

    public static String createSvg(List<?> trials) {
        return new LatencyPlot(trials.stream()
                        .<Map<?, ?>>map(row -> (Map<?, ?>) row)
                        .sorted(Comparator.comparingDouble(row -> TimelinePlot.getValue(row, "offered_events_per_s")))
                        .toList())
                .drawImage();
    }

    private String drawImage() {
        image.addElement("<text x='%d' y='20' font-weight='bold'>Latency from the due time (ms)</text>", LEFT);
        for (long millis = 1; millis <= maxMillis; millis *= 10) {
            drawLevel(millis, "stroke='#d8dee4'");
        }
        drawLevel(TARGET_MILLIS, "stroke='#57606a' stroke-dasharray='4'");
        for (long rate = 0; rate <= maxRate; rate += rateStep) {
            double x = getX((double) rate);
            image.addElement("<path d='M%.1f %dV%d' stroke='#d8dee4'/>", x, TOP, BOTTOM);
            image.addElement("<text x='%.1f' y='%d' text-anchor='middle'>%,d</text>", x, BOTTOM + 18, rate);
        }
        image.addElement(
                "<text x='%d' y='%d' text-anchor='middle'>Acknowledged events/s</text>",
                (LEFT + RIGHT) / 2, BOTTOM + 38);
        for (Series series : SERIES) {
            int legendX = LEFT + SERIES.indexOf(series) * LEGEND_SPACING;
            image.addElement("<text x='%d' y='42' fill='%s'>%s</text>", legendX, series.color, series.title);
            var points = new StringBuilder();
            for (Map<?, ?> row : rows) {
                double x = getX(TimelinePlot.getValue(row, RATE_FIELD));
                double y = getY(TimelinePlot.getValue(row, series.field));
                image.addElement("<circle cx='%.1f' cy='%.1f' r='3' fill='%s'/>", x, y, series.color);
                points.append(String.format(Locale.ROOT, "%.1f,%.1f ", x, y));
            }
            image.addElement("<polyline points='%s' fill='none' stroke='%s' stroke-width='2'/>", points, series.color);
        }
        return image.getText();
    }

    private void drawLevel(long millis, String style) {
        double y = getY((double) millis);
        image.addElement("<path d='M%d %.1fH%d' %s/>", LEFT, y, RIGHT, style);
        image.addElement("<text x='%d' y='%.1f' text-anchor='end'>%,d</text>", LEFT - 8, y + 4, millis);
    }

    private double findMaxValue(String field) {
        return rows.stream()
                .mapToDouble(row -> TimelinePlot.getValue(row, field))
                .reduce(1, Math::max);
    }

    private double getX(double rate) {
        return LEFT + rate / maxRate * (RIGHT - LEFT);
    }

    private double getY(double millis) {
        return BOTTOM - Math.log(Math.max(1, millis / MIN_MILLIS)) / Math.log(maxMillis / MIN_MILLIS) * (BOTTOM - TOP);
    }
}
