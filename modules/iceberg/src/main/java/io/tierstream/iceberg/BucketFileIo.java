package io.tierstream.iceberg;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.io.ByteArrayOutputStream;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;

/** Gives the Iceberg library a table's manifests, which are small enough to be read and written whole. */
final class BucketFileIo implements FileIO {
    private static final long serialVersionUID = 1;

    private final transient BlockingBucket bucket;

    BucketFileIo(BlockingBucket bucket) {
        this.bucket = bucket;
    }

    /** Throws {@link NotFoundException} if the object is absent. */
    @Override
    public InputFile newInputFile(String url) {
        try {
            return new InMemoryInputFile(url, bucket.readObject(BlockingBucket.getKey(url)));
        } catch (TierstreamException exception) {
            throw exception.getCode() == ErrorCode.OBJECT_NOT_FOUND
                    ? new NotFoundException(exception, "url=%s does not exist", url)
                    : exception;
        }
    }

    @Override
    public OutputFile newOutputFile(String url) {
        return new InMemoryOutputFile(url) {
            @Override
            public PositionOutputStream create() {
                return createOrOverwrite();
            }

            @Override
            public PositionOutputStream createOrOverwrite() {
                return new UploadStream(BlockingBucket.getKey(url));
            }

            @Override
            public InputFile toInputFile() {
                return newInputFile(url);
            }
        };
    }

    /** Leaves the file to {@link TableCleaner}, or to {@link StoredTable} if it is staged. */
    @Override
    public void deleteFile(String url) {}

    private final class UploadStream extends PositionOutputStream {
        private final ByteArrayOutputStream content = new ByteArrayOutputStream();
        private final String key;
        private boolean uploaded;

        UploadStream(String key) {
            this.key = key;
        }

        @Override
        public long getPos() {
            return content.size();
        }

        @Override
        public void write(int value) {
            content.write(value);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            content.write(bytes, offset, length);
        }

        @Override
        public void close() {
            if (!uploaded) {
                bucket.writeObject(key, content.toByteArray());
                uploaded = true;
            }
        }
    }
}
