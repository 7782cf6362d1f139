package io.tierstream.s3emulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** An operation whose request body is an XML document. A malformed document does not reach the handler. */
final class XmlOperation implements Operation {
    private static final int MAX_BODY_BYTES = 2 * 1024 * 1024;

    private final List<String> elementNames;
    private final Handler handler;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();

    interface Handler {
        /** {@code textsByName} has the texts of the selected elements that occur, in document order. */
        Response handleDocument(Map<String, List<String>> textsByName) throws IOException;
    }

    XmlOperation(List<String> elementNames, Handler handler) {
        this.elementNames = elementNames;
        this.handler = handler;
    }

    @Override
    public void appendBody(ByteBuf content) {
        if (body.size() + content.readableBytes() > MAX_BODY_BYTES) {
            throw new S3Exception(
                    S3Error.MALFORMED_XML, "the request body is longer than %d bytes".formatted(MAX_BODY_BYTES));
        }
        body.writeBytes(ByteBufUtil.getBytes(content));
    }

    @Override
    public Response execute() throws IOException {
        Map<String, List<String>> textsByName = new HashMap<>();
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        try {
            XMLStreamReader reader = factory.createXMLStreamReader(new ByteArrayInputStream(body.toByteArray()));
            while (reader.hasNext()) {
                if (reader.next() == XMLStreamConstants.START_ELEMENT && elementNames.contains(reader.getLocalName())) {
                    textsByName
                            .computeIfAbsent(reader.getLocalName(), _ -> new ArrayList<>())
                            .add(reader.getElementText());
                }
            }
        } catch (XMLStreamException e) {
            throw new S3Exception(S3Error.MALFORMED_XML, "the request body is not XML: " + e.getMessage());
        }
        return handler.handleDocument(textsByName);
    }
}
