package io.tierstream.s3emulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** DeleteObjects. A malformed document deletes nothing; an invalid key is reported and does not affect the others. */
final class DeleteObjectsOperation implements Operation {
    private static final int MAX_KEY_COUNT = 1000;
    private static final int MAX_BODY_BYTES = 2 * 1024 * 1024;

    private final ObjectDirectory objects;
    private final String bucket;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private final List<String> keys = new ArrayList<>();
    private boolean quiet;

    DeleteObjectsOperation(ObjectDirectory objects, String bucket) {
        objects.getBucketDirectory(bucket);
        this.objects = objects;
        this.bucket = bucket;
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
        parseBody();
        if (keys.isEmpty() || keys.size() > MAX_KEY_COUNT) {
            throw new S3Exception(
                    S3Error.MALFORMED_XML,
                    "keyCount=%d is outside the range [1, %d]".formatted(keys.size(), MAX_KEY_COUNT));
        }
        var xml = new XmlWriter("DeleteResult");
        for (String key : keys) {
            try {
                objects.deleteObject(bucket, key);
                if (!quiet) {
                    xml.startElement("Deleted").addElement("Key", key).endElement();
                }
            } catch (S3Exception e) {
                e.writeTo(xml.startElement("Error").addElement("Key", key)).endElement();
            }
        }
        return xml.toResponse(HttpResponseStatus.OK);
    }

    private void parseBody() {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        try {
            XMLStreamReader reader = factory.createXMLStreamReader(new ByteArrayInputStream(body.toByteArray()));
            while (reader.hasNext()) {
                if (reader.next() == XMLStreamConstants.START_ELEMENT) {
                    switch (reader.getLocalName()) {
                        case "Key" -> keys.add(reader.getElementText());
                        case "Quiet" -> quiet = Boolean.parseBoolean(reader.getElementText());
                        default -> {}
                    }
                }
            }
        } catch (XMLStreamException e) {
            throw new S3Exception(S3Error.MALFORMED_XML, "the request body is not XML: " + e.getMessage());
        }
    }
}
