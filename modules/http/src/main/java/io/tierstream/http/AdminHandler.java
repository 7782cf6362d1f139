package io.tierstream.http;

import static java.util.Objects.requireNonNullElse;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tierstream.client.StreamUpdate;
import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.TimeBounds;
import io.tierstream.client.group.GroupOperations;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.ListStreams;
import io.tierstream.protocol.message.ControllerMessage.Streams;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.DeclaredColumn;
import io.tierstream.protocol.model.Partitions;
import io.tierstream.protocol.model.PrefixTopic;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.Storage;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.model.TopicOptions;
import io.tierstream.protocol.rpc.ChangeGuard;
import io.tierstream.text.JsonReports;
import io.tierstream.text.TimeArgument;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Serves the routes whose request and response are one JSON object each. */
final class AdminHandler implements RequestHandler {
    private static final List<String> UPDATE_FIELDS = List.of(
            "segment_target_bytes_per_s",
            "retention_ms",
            "retention_bytes",
            "quota_bytes_per_s",
            "priority",
            "columns",
            "storage",
            "prefix_topics",
            "topic_boundaries",
            "topic_partition_count");
    private static final List<String> CREATE_FIELDS = Stream.concat(
                    Stream.of("routing", "partition_count", "split_at"), UPDATE_FIELDS.stream())
            .toList();

    private final Exchange exchange;
    private final Route route;
    private final Parameters parameters;
    private final ClusterClient cluster;
    private final RequestBody body;
    private final FileListMeter fileListMeter;

    AdminHandler(Exchange exchange, Route route, Parameters parameters) {
        this.exchange = exchange;
        this.route = route;
        this.parameters = parameters;
        this.cluster = exchange.getClients().getCluster();
        this.body = new RequestBody(exchange, route);
        this.fileListMeter = new FileListMeter(exchange.getLoop().getFileListBudget());
    }

    void start() {
        exchange.setHandler(this);
        exchange.resumeInput();
    }

    @Override
    public void onContent(ByteBuf content, boolean last) {
        if (body.addContent(content, last)) {
            switch (route) {
                case DESCRIBE_STREAM, LIST_FILES, LIST_SEGMENTS, LIST_GROUPS, DESCRIBE_GROUP -> {
                    String name = parameters.getStreamName();
                    boolean followsLineage = route != Route.DESCRIBE_STREAM && route != Route.LIST_FILES;
                    StreamReports.sendReport(exchange, name, followsLineage, prepareReport(name));
                }
                default -> {
                    HttpResponseStatus status =
                            route == Route.CREATE_STREAM ? HttpResponseStatus.CREATED : HttpResponseStatus.OK;
                    exchange.awaitResult(executeRequest(), fields -> exchange.sendJson(status, fields));
                }
            }
        }
    }

    @Override
    public void onClosed() {
        body.release();
        fileListMeter.close();
    }

    private CompletableFuture<Map<String, Object>> executeRequest() {
        return switch (route) {
            case DESCRIBE_CLUSTER ->
                new AdminOperations(cluster).getClusterStatus().thenApply(ClusterReports::describeCluster);
            case GET_CLUSTER_LOAD -> ClusterReports.fetchLoad(cluster, parameters::getClusterTime);
            case LIST_STREAMS ->
                cluster.callController(
                                new ListStreams(requireNonNullElse(parameters.findText("after"), "")), Streams.class)
                        .thenApply(page -> Map.of(
                                "streams",
                                page.streams().stream()
                                        .map(JsonReports::describeSettings)
                                        .toList()));
            default -> executeStreamRequest(parameters.getStreamName());
        };
    }

    private CompletableFuture<Map<String, Object>> executeStreamRequest(String name) {
        ChangeGuard guard = exchange.createGuard();
        var admin = new AdminOperations(cluster, guard);
        var groups = new GroupOperations(cluster, exchange.getLoop().getWorkers(), guard);
        return switch (route) {
            case CREATE_STREAM -> {
                JsonBody json = parseBody(CREATE_FIELDS);
                yield describeLayout(
                        admin.createStream(name, parseConfig(json), json.getKeys("split_at"), parseTopic(json)));
            }
            case UPDATE_STREAM -> {
                JsonBody json = parseBody(UPDATE_FIELDS);
                yield describeLayout(admin.updateStream(name, parseUpdate(json), parseTopic(json)));
            }
            case DELETE_STREAM -> describeSuccess(admin.deleteStream(name));
            case SCALE_STREAM -> {
                JsonBody json = parseBody(List.of("split_at", "merge_at"));
                yield describeLayout(admin.scaleStream(name, json.getKeys("split_at"), json.getKeys("merge_at")));
            }
            case FLUSH_STREAM -> describeSuccess(admin.flushTable(name));
            case TRUNCATE_STREAM ->
                switch (parseBody(List.of("before")).getValue("before", Parameters::parseTime)) {
                    case TimeArgument.Absolute(Instant time) -> describeSuccess(admin.truncateStream(name, time));
                    case TimeArgument.Relative(Duration age) -> describeSuccess(admin.truncateStream(name, age));
                };
            case RESET_GROUP ->
                describeSuccess(groups.resetGroup(
                        name,
                        parameters.getPathVariable("group"),
                        parseBody(List.of("from")).getValue("from", parameters::parseStart)));
            case DELETE_GROUP -> describeSuccess(groups.deleteGroup(name, parameters.getPathVariable("group")));
            default -> throw new IllegalStateException("route=%s has no handler".formatted(route));
        };
    }

    /** Validates the parameters, and returns the operation without starting it. */
    private Supplier<CompletableFuture<Map<String, Object>>> prepareReport(String name) {
        ClusterClient scope = cluster.createCallScope(exchange::isFinished);
        var admin = new AdminOperations(scope);
        HttpLoop loop = exchange.getLoop();
        return switch (route) {
            case DESCRIBE_STREAM ->
                () -> admin.describeStream(name).thenApply(description -> {
                    Map<String, Object> fields = JsonReports.describeStream(description);
                    fields.put("id", Long.toString(description.stream().streamId()));
                    return fields;
                });
            case LIST_FILES -> {
                Bytes keyPrefix = requireNonNullElse(parameters.findKey("key_prefix"), Bytes.EMPTY);
                TimeBounds times = TimeBounds.of(parameters.findTime("from"), parameters.findTime("to"));
                yield () -> admin.getLayout(name)
                        .thenCompose(layout -> admin.listChunkUrls(layout, keyPrefix, times, fileListMeter::chargeUrls))
                        .thenApply(urls -> Map.of("files", urls));
            }
            case LIST_SEGMENTS -> {
                Instant fromTime = parameters.findTime("from");
                yield () -> LineageReport.fetchLineage(scope, name, fromTime, parameters::getClusterTime);
            }
            case LIST_GROUPS -> {
                boolean includesLags = parameters.getFlag("lag");
                yield () -> {
                    ResponseMemory.Share memory = loop.getResponseMemory().openShare();
                    return GroupListing.fetchGroups(scope, loop.getWorkers(), name, includesLags, memory::addBytes)
                            .whenComplete((_, _) -> loop.getEventLoop().execute(memory::close));
                };
            }
            case DESCRIBE_GROUP ->
                () -> new GroupOperations(scope, loop.getWorkers())
                        .describeGroup(name, parameters.getPathVariable("group"))
                        .thenApply(JsonReports::describeGroup);
            default -> throw new IllegalStateException("route=%s has no report".formatted(route));
        };
    }

    private JsonBody parseBody(List<String> fieldNames) {
        return body.parseJson(fieldNames);
    }

    private static StreamUpdate parseUpdate(JsonBody json) {
        return new StreamUpdate(
                json.findInteger("segment_target_bytes_per_s", 1, Long.MAX_VALUE),
                json.findInteger("retention_ms", 0, TimeUnit.NANOSECONDS.toMillis(Long.MAX_VALUE)),
                json.findValue("priority", Parameters.createConstantParser(Priority.class)),
                json.findInteger("retention_bytes", 0, Long.MAX_VALUE),
                json.findInteger("quota_bytes_per_s", 0, Long.MAX_VALUE),
                json.getValues("columns", DeclaredColumn::parseDeclaration),
                json.findValue("storage", Parameters.createConstantParser(Storage.class)));
    }

    private static TopicOptions parseTopic(JsonBody json) {
        long partitionCount =
                requireNonNullElse(json.findInteger("topic_partition_count", 1, Topic.MAX_PARTITION_COUNT), 0L);
        return new TopicOptions(
                json.getKeys("topic_boundaries"),
                (int) partitionCount,
                List.of(),
                json.getValues("prefix_topics", PrefixTopic::parseDeclaration));
    }

    private static StreamConfig parseConfig(JsonBody json) {
        Routing routing = requireNonNullElse(
                json.findValue("routing", Parameters.createConstantParser(Routing.class)),
                StreamConfig.DEFAULT.routing());
        long partitionCount = requireNonNullElse(json.findInteger("partition_count", 0, Partitions.MAX_COUNT), 0L);
        if ((routing == Routing.PARTITIONED) != (partitionCount > 0)) {
            throw HttpErrors.createInvalid(
                    "routing=partitioned and a positive partition_count must be passed together");
        }
        try {
            return parseUpdate(json).createConfig(routing, (int) partitionCount);
        } catch (IllegalArgumentException exception) {
            throw HttpErrors.createInvalid(String.valueOf(exception.getMessage()));
        }
    }

    private static CompletableFuture<Map<String, Object>> describeLayout(CompletableFuture<Layout> result) {
        return result.thenApply(layout -> {
            Map<String, Object> fields = JsonReports.describeSettings(layout.stream());
            fields.put("epoch", layout.epoch());
            fields.put("active_segment_count", layout.segments().size());
            return fields;
        });
    }

    private static CompletableFuture<Map<String, Object>> describeSuccess(CompletableFuture<?> result) {
        return result.thenApply(_ -> Map.of());
    }
}
