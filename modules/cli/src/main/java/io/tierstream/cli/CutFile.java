package io.tierstream.cli;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import io.tierstream.cli.cluster.Directories;
import io.tierstream.client.GroupStart;
import io.tierstream.text.JsonReports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A JSON file with a stream cut in the field {@link JsonReports#CUT_FIELD}. */
final class CutFile {
    private CutFile() {}

    static GroupStart.Cut readCut(Path file) throws IOException {
        try (JsonParser parser = new JsonFactory().createParser(Files.newInputStream(file))) {
            while (parser.nextToken() != null) {
                if (JsonReports.CUT_FIELD.equals(parser.currentName())
                        && parser.currentToken().isScalarValue()) {
                    return GroupStart.Cut.decodeText(parser.getText());
                }
            }
        } catch (JsonProcessingException exception) {
            throw Converters.createUsageError(
                    "--cut=%s is not JSON: %s".formatted(file, exception.getOriginalMessage()));
        }
        throw Converters.createUsageError("--cut=%s has no field '%s'".formatted(file, JsonReports.CUT_FIELD));
    }

    static void writeCut(Path file, GroupStart.Cut cut) {
        try {
            Directories.writeAtomically(file, "{\"%s\":\"%s\"}%n".formatted(JsonReports.CUT_FIELD, cut.encodeText()));
        } catch (IOException exception) {
            throw Converters.createUsageError("cannot write --save-cut=%s: %s".formatted(file, exception));
        }
    }
}
