package io.tierstream.bench;

import java.util.Locale;

/** The elements of a plot on a white background. */
final class SvgImage {
    private final StringBuilder svg = new StringBuilder();

    SvgImage(int width, int height) {
        addElement(
                "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' font-size='12'>",
                width, height);
        addElement("<rect width='%d' height='%d' fill='white'/>", width, height);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    void addElement(String format, Object... arguments) {
        svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
    }

    String getText() {
        return svg + "</svg>\n";
    }
}
