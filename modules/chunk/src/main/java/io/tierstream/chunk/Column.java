package io.tierstream.chunk;

import java.util.List;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;

/**
 * A leaf of a {@link ParquetSchema}.
 *
 * @param index in stored order
 * @param encoding that of its pages without a dictionary
 * @param maxDefinitionLevel that of an entry that is not null
 * @param maxRepetitionLevel 1 for a column with several entries in a row, and otherwise 0
 */
record Column(
        int index,
        int fieldId,
        List<String> path,
        Type type,
        Encoding encoding,
        byte maxDefinitionLevel,
        int maxRepetitionLevel) {
    @Override
    public String toString() {
        return String.join(".", path);
    }
}
