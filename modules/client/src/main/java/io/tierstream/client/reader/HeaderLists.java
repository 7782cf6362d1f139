package io.tierstream.client.reader;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.Header;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/**
 * The headers of events that are read, and their memory. A decoded header takes about 100 bytes for as few as 6 encoded
 * ones, and a reader reserves memory by the encoded size. So a long list stays encoded, and is decoded at each access.
 */
final class HeaderLists {
    private static final int MAX_DECODED_HEADER_COUNT = 64;

    private HeaderLists() {}

    private static final class EncodedHeaders extends AbstractList<Header> implements RandomAccess {
        private final byte[] encoded;

        /** The index of each header in {@code encoded}, and then its length. */
        private final int[] startIndexes;

        EncodedHeaders(byte[] encoded, int headerCount) {
            this.encoded = encoded;
            this.startIndexes = new int[headerCount + 1];
            ByteBuf buffer = Unpooled.wrappedBuffer(encoded);
            for (int index = 0; index < headerCount; index++) {
                startIndexes[index + 1] = EventRecord.getHeaderEndIndex(buffer, startIndexes[index]);
            }
        }

        @Override
        public Header get(int index) {
            int length = startIndexes[index + 1] - startIndexes[index];
            return EventRecord.decodeHeaders(Unpooled.wrappedBuffer(encoded), startIndexes[index], length)
                    .get(0);
        }

        @Override
        public int size() {
            return startIndexes.length - 1;
        }
    }

    /** Copies the {@code length} bytes of encoded headers at {@code headersIndex}. */
    static List<Header> decodeHeaders(ByteBuf buffer, int headersIndex, int length) {
        int headerCount = 0;
        for (int index = headersIndex;
                index < headersIndex + length;
                index = EventRecord.getHeaderEndIndex(buffer, index)) {
            headerCount++;
        }
        return headerCount <= MAX_DECODED_HEADER_COUNT
                ? EventRecord.decodeHeaders(buffer, headersIndex, length)
                : new EncodedHeaders(ByteBufUtil.getBytes(buffer, headersIndex, length), headerCount);
    }

    static List<Header> compactHeaders(List<Header> headers) {
        return headers.size() <= MAX_DECODED_HEADER_COUNT
                ? headers
                : new EncodedHeaders(EventRecord.encodeHeaders(headers), headers.size());
    }

    static long estimateBytes(List<Header> headers) {
        if (headers instanceof EncodedHeaders list) {
            return list.encoded.length + (long) Integer.BYTES * list.size();
        }
        long byteCount = 0;
        for (int index = 0; index < headers.size(); index++) {
            Header header = headers.get(index);
            byte[] value = header.value();
            byteCount += EventBatch.EVENT_OVERHEAD_BYTES + header.name().length() + (value == null ? 0 : value.length);
        }
        return byteCount;
    }
}
