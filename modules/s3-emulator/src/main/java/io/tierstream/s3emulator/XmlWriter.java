package io.tierstream.s3emulator;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayDeque;
import java.util.Deque;

/** Builds an S3 response document, which consists only of nested elements and text. Not thread-safe. */
final class XmlWriter {
    private final StringBuilder document = new StringBuilder("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
    private final Deque<String> openElements = new ArrayDeque<>();

    XmlWriter(String rootName) {
        startElement(rootName);
    }

    XmlWriter startElement(String name) {
        openElements.push(name);
        document.append('<').append(name).append('>');
        return this;
    }

    XmlWriter endElement() {
        document.append("</").append(openElements.pop()).append('>');
        return this;
    }

    /** Adds an element with text content. XML 1.0 cannot represent control characters, so they become U+FFFD. */
    XmlWriter addElement(String name, Object value) {
        startElement(name);
        String.valueOf(value).codePoints().forEach(codePoint -> {
            switch (codePoint) {
                case '&' -> document.append("&amp;");
                case '<' -> document.append("&lt;");
                case '>' -> document.append("&gt;");
                case '"' -> document.append("&quot;");
                default -> document.appendCodePoint(codePoint < ' ' ? 0xFFFD : codePoint);
            }
        });
        return endElement();
    }

    /** Ends the root element. */
    Response toResponse(HttpResponseStatus status) {
        endElement();
        return Response.createText(status, "application/xml", document.toString());
    }
}
