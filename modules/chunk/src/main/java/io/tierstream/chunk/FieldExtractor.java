package io.tierstream.chunk;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import io.tierstream.chunk.ExtractedColumn.Status;
import io.tierstream.protocol.model.DeclaredColumn;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Fills the declared columns of one slice from its JSON values. No value makes it fail. Not thread-safe. */
final class FieldExtractor {
    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
            .build();

    private final PathNode root = new PathNode();

    /** A prefix of the declared paths. */
    private static final class PathNode {
        final Map<String, PathNode> children = new HashMap<>();

        /** The columns whose path is this prefix. */
        final List<ExtractedColumn> ownColumns = new ArrayList<>();

        /** The columns whose path starts with this prefix. */
        final List<ExtractedColumn> allColumns = new ArrayList<>();

        void setStatus(Status status) {
            allColumns.forEach(column -> column.setStatus(status));
        }
    }

    FieldExtractor(List<DeclaredColumn> declarations, int rowCount) {
        for (DeclaredColumn declaration : declarations) {
            var column = new ExtractedColumn(declaration.type(), rowCount);
            PathNode node = root;
            node.allColumns.add(column);
            for (String name : declaration.path()) {
                node = node.children.computeIfAbsent(name, ignored -> new PathNode());
                node.allColumns.add(column);
            }
            node.ownColumns.add(column);
        }
    }

    /** Returns the columns in order of declaration. */
    List<ExtractedColumn> getColumns() {
        return root.allColumns;
    }

    void addNullRow() {
        root.setStatus(Status.ABSENT);
        root.allColumns.forEach(ExtractedColumn::finishRow);
    }

    void addRow(byte[] bytes, int index, int length) {
        try (JsonParser parser = JSON.createParser(bytes, index, length)) {
            if (parser.nextToken() == null || !readDocument(parser)) {
                root.setStatus(Status.INVALID_JSON);
            }
        } catch (IOException exception) {
            root.setStatus(Status.INVALID_JSON);
        }
        root.allColumns.forEach(ExtractedColumn::finishRow);
    }

    /** Returns whether nothing follows the first value. */
    private boolean readDocument(JsonParser parser) throws IOException {
        readValue(parser, root);
        return parser.nextToken() == null;
    }

    /** Of members with one name, the last counts. */
    private static void readValue(JsonParser parser, PathNode node) throws IOException {
        node.setStatus(Status.ABSENT);
        for (ExtractedColumn column : node.ownColumns) {
            column.convertToken(parser);
        }
        if (node.children.isEmpty()) {
            parser.skipChildren();
        } else if (parser.hasToken(JsonToken.START_OBJECT)) {
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                parser.nextToken();
                readChild(parser, node, name);
            }
        } else if (parser.hasToken(JsonToken.START_ARRAY)) {
            for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
                readChild(parser, node, Integer.toString(index));
            }
        }
    }

    private static void readChild(JsonParser parser, PathNode parent, String name) throws IOException {
        PathNode child = parent.children.get(name);
        if (child == null) {
            parser.skipChildren();
        } else {
            readValue(parser, child);
        }
    }
}
