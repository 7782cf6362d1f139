package io.tierstream.kafka.connection;

import io.tierstream.kafka.context.ClientKind;
import java.util.EnumMap;
import java.util.Map;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** The requests and versions that the listener advertises. They need no fetch sessions, and only administration uses topic ids. */
public final class SupportedApis {
    private static final Map<ApiKeys, ApiVersion> VERSIONS = new EnumMap<>(ApiKeys.class);

    static {
        addApi(
                ApiKeys.PRODUCE,
                0,
                8); // librdkafka enables compression only if version 0 is listed. 3 and up are served.
        addApi(ApiKeys.FETCH, 4, 11);
        addApi(ApiKeys.LIST_OFFSETS, 1, 7);
        addApi(
                ApiKeys.METADATA,
                0,
                12); // librdkafka lowers a partition count only for a new topic id, from version 10.
        addApi(ApiKeys.OFFSET_FOR_LEADER_EPOCH, 3, 4);
        addApi(ApiKeys.OFFSET_COMMIT, 2, 7);
        addApi(ApiKeys.OFFSET_FETCH, 1, 7); // Sarama before 1.46 sends up to 7 without negotiating.
        addApi(ApiKeys.FIND_COORDINATOR, 0, 2);
        addApi(ApiKeys.JOIN_GROUP, 0, 9);
        addApi(ApiKeys.HEARTBEAT, 0, 3);
        addApi(ApiKeys.LEAVE_GROUP, 0, 3);
        addApi(ApiKeys.SYNC_GROUP, 0, 3);
        addApi(ApiKeys.DESCRIBE_GROUPS, 0, 4);
        addApi(ApiKeys.LIST_GROUPS, 0, 5);
        addApi(ApiKeys.DELETE_GROUPS, 0, 1);
        addApi(ApiKeys.SASL_HANDSHAKE, 0, 1); // librdkafka enables SASL only if version 0 is listed. 1 is served.
        addApi(ApiKeys.SASL_AUTHENTICATE, 0, 1);
        addApi(ApiKeys.API_VERSIONS, 0, 3);
        addApi(ApiKeys.CREATE_TOPICS, 2, 7);
        addApi(ApiKeys.DELETE_TOPICS, 1, 6);
        addApi(ApiKeys.CREATE_PARTITIONS, 0, 3);
        addApi(ApiKeys.DELETE_RECORDS, 0, 2);
        addApi(ApiKeys.DESCRIBE_CLUSTER, 0, 0);
        addApi(ApiKeys.INIT_PRODUCER_ID, 0, 4);
        addApi(ApiKeys.DESCRIBE_CONFIGS, 1, 2);
        addApi(ApiKeys.ALTER_CONFIGS, 0, 2);
        addApi(ApiKeys.INCREMENTAL_ALTER_CONFIGS, 0, 1);
        addApi(ApiKeys.OFFSET_DELETE, 0, 0);
        addApi(ApiKeys.CONSUMER_GROUP_HEARTBEAT, 0, 1); // Always refused.
    }

    private SupportedApis() {}

    static boolean isSupported(ApiKeys api, short version) {
        ApiVersion range = VERSIONS.get(api);
        return range != null
                && version >= Math.max(range.minVersion(), api.oldestVersion())
                && version <= range.maxVersion();
    }

    public static ApiVersionsResponseData listVersions(Errors error, ApiVersionsRequestData request) {
        var response = new ApiVersionsResponseData().setErrorCode(error.code());
        VERSIONS.values().forEach(version -> response.apiKeys().add(version.duplicate()));
        // Other clients report the absence of the new group protocol, or select the classic one. librdkafka would wait
        // for it.
        if (!request.clientSoftwareName().equals("librdkafka")
                && !request.clientSoftwareName().startsWith("confluent-kafka-")) {
            response.apiKeys().remove(response.apiKeys().find(ApiKeys.CONSUMER_GROUP_HEARTBEAT.id));
        }
        if (ClientKind.of(request) != ClientKind.JAVA) {
            response.apiKeys().remove(response.apiKeys().find(ApiKeys.OFFSET_FOR_LEADER_EPOCH.id));
        }
        return response;
    }

    private static void addApi(ApiKeys api, int minVersion, int maxVersion) {
        VERSIONS.put(
                api,
                new ApiVersion()
                        .setApiKey(api.id)
                        .setMinVersion((short) minVersion)
                        .setMaxVersion((short) maxVersion));
    }
}
