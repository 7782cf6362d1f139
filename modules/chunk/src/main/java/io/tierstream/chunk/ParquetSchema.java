package io.tierstream.chunk;

import io.tierstream.chunk.ChunkSchema.Field;
import io.tierstream.chunk.ChunkSchema.FieldType;
import io.tierstream.protocol.model.DeclaredColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;

/**
 * Fields in Parquet's terms.
 *
 * @param elements the schema of the footer, in depth-first order
 * @param columns the leaves, in stored order
 */
record ParquetSchema(List<SchemaElement> elements, List<Column> columns) {
    static final ParquetSchema BUILT_IN = convertColumns(List.of());

    /** The repeated group between a list and its element. */
    private static final String LIST_GROUP = "list";

    /** Returns the schema of a chunk. */
    static ParquetSchema convertColumns(List<DeclaredColumn> declaredColumns) {
        return convertFields("event", ChunkSchema.listFields(declaredColumns));
    }

    static ParquetSchema convertFields(String rootName, List<Field> fields) {
        var schema = new ParquetSchema(new ArrayList<>(), new ArrayList<>());
        schema.elements.add(new SchemaElement(rootName).setNum_children(fields.size()));
        fields.forEach(field -> schema.addField(field, List.of(), 0, 0));
        return schema;
    }

    Column getColumn(int fieldId) {
        return columns.stream()
                .filter(column -> column.fieldId() == fieldId)
                .findFirst()
                .orElseThrow();
    }

    private void addField(Field field, List<String> parentPath, int parentDefinitionLevel, int repetitionLevel) {
        SchemaElement element = createElement(field);
        List<String> path = extendPath(parentPath, field.name());
        int definitionLevel = parentDefinitionLevel + (field.required() ? 0 : 1);
        elements.add(element);
        if (field.type() == FieldType.LIST) {
            elements.add(new SchemaElement(LIST_GROUP)
                    .setRepetition_type(FieldRepetitionType.REPEATED)
                    .setNum_children(1));
            addField(field.children().get(0), extendPath(path, LIST_GROUP), definitionLevel + 1, repetitionLevel + 1);
        } else if (field.type() == FieldType.STRUCT) {
            field.children().forEach(child -> addField(child, path, definitionLevel, repetitionLevel));
        } else {
            Encoding encoding = switch (element.getType()) {
                case INT64 -> Encoding.DELTA_BINARY_PACKED;
                case BYTE_ARRAY ->
                    field.equals(ChunkSchema.KEY) ? Encoding.DELTA_BYTE_ARRAY : Encoding.DELTA_LENGTH_BYTE_ARRAY;
                default -> Encoding.PLAIN;
            };
            columns.add(new Column(
                    columns.size(),
                    field.id(),
                    path,
                    element.getType(),
                    encoding,
                    (byte) definitionLevel,
                    repetitionLevel));
        }
    }

    private static SchemaElement createElement(Field field) {
        SchemaElement element = new SchemaElement(field.name())
                .setField_id(field.id())
                .setRepetition_type(field.required() ? FieldRepetitionType.REQUIRED : FieldRepetitionType.OPTIONAL);
        return switch (field.type()) {
            case BOOLEAN -> element.setType(Type.BOOLEAN);
            case LONG -> element.setType(Type.INT64);
            case DOUBLE -> element.setType(Type.DOUBLE);
            case BINARY -> element.setType(Type.BYTE_ARRAY);
            case STRING ->
                element.setType(Type.BYTE_ARRAY)
                        .setConverted_type(ConvertedType.UTF8)
                        .setLogicalType(LogicalType.STRING(new StringType()));
            case TIMESTAMP ->
                element.setType(Type.INT64)
                        .setConverted_type(ConvertedType.TIMESTAMP_MICROS)
                        .setLogicalType(
                                LogicalType.TIMESTAMP(new TimestampType(true, TimeUnit.MICROS(new MicroSeconds()))));
            case LIST ->
                element.setNum_children(1)
                        .setConverted_type(ConvertedType.LIST)
                        .setLogicalType(LogicalType.LIST(new ListType()));
            case STRUCT -> element.setNum_children(field.children().size());
        };
    }

    private static List<String> extendPath(List<String> path, String name) {
        return Stream.concat(path.stream(), Stream.of(name)).toList();
    }
}
