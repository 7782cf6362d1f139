package io.tierstream.cli;

import io.tierstream.cli.output.Output;
import io.tierstream.client.Admin;
import io.tierstream.client.RestoreResult;
import io.tierstream.client.RestoreResult.MissingChunks;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.model.TokenInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierstream restore}: runs {@link Admin#restoreCluster}, and prints up to which time the history is complete. */
@Command(
        name = "restore",
        description = {
            "Restore the streams of a lost cluster from its bucket, into a new cluster.",
            "Start the new cluster on that bucket with the setting restore.cluster-id. The old one can never change it again.",
            "A secured cluster starts without tokens: pass --security-directory, and keep the admin token that is printed."
        },
        footer = {
            "%nExample:",
            "  tierstream cluster start --dir new --object-store-dir old/objects --set restore.cluster-id=ID",
            "  tierstream restore"
        })
final class RestoreCommand implements Callable<Integer> {
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);

    @Option(names = "--json", description = "Print one JSON object.")
    boolean json;

    @Mixin
    ConnectionOptions connection;

    @Override
    public Integer call() throws IOException {
        RestoreResult result;
        Token adminToken;
        try (TierstreamClient client = connection.connectClient(STEP_TIMEOUT);
                var _ = Progress.startReports("restoring from the bucket")) {
            result = client.getAdmin().restoreCluster();
            adminToken = createFirstAdminToken(client.getAdmin());
        }
        if (json) {
            printJson(result, adminToken);
        } else {
            printText(result);
            if (adminToken != null) {
                System.out.printf("New admin token, which cannot be shown again: %s%n", adminToken.formatWithSecret());
            }
        }
        if (!result.missingContainerIds().isEmpty()) {
            System.err.printf(
                    "tierstream: the bucket has nothing of the containers %s, so a stream that was wholly in those is missing and"
                            + " not listed. If the bucket is an incomplete copy, restore a complete one into another cluster%n",
                    result.missingContainerIds());
        }
        MissingChunks missing = result.missingChunks();
        if (missing.objectKeys().isEmpty()) {
            return result.missingContainerIds().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
        }
        missing.objectKeys().forEach(key -> System.err.println("missing: " + key));
        System.err.printf(
                "tierstream: the bucket lacks objects with event_count=%d, whose reads fail; up to %d are listed above."
                        + " Copy them into the bucket and run restore again, or truncate their streams%n",
                missing.eventCount(), MissingChunks.MAX_KEY_COUNT);
        return ExitCode.SOFTWARE;
    }

    /** Returns null if the cluster is not secured, or has an admin token already. */
    private @Nullable Token createFirstAdminToken(Admin admin) {
        return connection.findCredentials() == null
                        || admin.listTokens().stream().anyMatch(TokenInfo::isClusterAdmin)
                ? null
                : admin.createToken("admin", List.of(Permission.CLUSTER_ADMIN));
    }

    private static void printJson(RestoreResult result, @Nullable Token adminToken) throws IOException {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("complete_before", Objects.toString(result.completeBefore(), null));
        fields.put(
                "streams",
                result.streams().stream()
                        .map(stream -> new TreeMap<>(Map.of(
                                "name",
                                stream.name(),
                                "complete_before",
                                stream.completeBefore().toString())))
                        .toList());
        fields.put("omitted_streams", result.omittedStreamNames());
        fields.put("missing_event_count", result.missingChunks().eventCount());
        fields.put("missing_chunks", result.missingChunks().objectKeys());
        fields.put("missing_containers", result.missingContainerIds());
        if (adminToken != null) {
            fields.put("admin_token", adminToken.formatWithSecret());
        }
        Output.printJson(fields);
    }

    private static void printText(RestoreResult result) {
        List<List<Object>> rows = new ArrayList<>();
        rows.add(List.of("STREAM", "COMPLETE BEFORE"));
        result.streams().forEach(stream -> rows.add(List.of(stream.name(), stream.completeBefore())));
        Output.printTable(rows);
        if (!result.omittedStreamNames().isEmpty()) {
            System.out.printf(
                    "Omitted, since they are newer than their manifests: %s.%n",
                    String.join(", ", result.omittedStreamNames()));
        }
        System.out.println(
                result.completeBefore() == null
                        ? "The bucket has no history."
                        : "Restored streams: %d, with every event that was appended before %s."
                                .formatted(result.streams().size(), result.completeBefore()));
    }
}
