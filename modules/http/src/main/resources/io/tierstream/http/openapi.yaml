openapi: 3.1.0
info:
  title: tierstream
  version: "1"
  description: Every node serves this API for the whole cluster. Tokens are needed only on a secured cluster.
security:
  - token: []
paths:
  /v1/streams/{stream}/events:
    parameters: [$ref: "#/components/parameters/stream"]
    post:
      operationId: append_events
      summary: Append each non-empty line of the body as one event, or a binary body as a whole. Needs the append right.
      parameters:
        - {name: key, in: query, schema: {type: string}, description: The key of every event. Pass this or key_field.}
        - {name: key_field, in: query, schema: {type: string}, description: The string or number in each JSON line that is its key. a.b is field b of object a.}
        - {name: writer_id, in: query, schema: {type: string, maxLength: 249}, description: "With sequence_field, repeating the request stores no event twice."}
        - {name: sequence_field, in: query, schema: {type: string}, description: An integer in each JSON line that increases from line to line and from request to request.}
        - {name: event_time_field, in: query, schema: {type: string}, description: "When the event of each JSON line happened: ISO 8601, which is UTC without an offset, or a number with event_time_unit."}
        - {name: event_time_unit, in: query, schema: {type: string, enum: [s, ms, us]}, description: The unit of an event time that is a number since the Unix epoch.}
      requestBody:
        content:
          application/x-ndjson: {schema: {type: string}}
          application/octet-stream: {schema: {type: string, format: binary, description: "With key and no field parameter, the value of one event."}}
      responses:
        "200":
          description: Every event is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/AppendResult"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: read_events
      summary: Read a range, or follow the tail. Needs the read right.
      parameters:
        - {name: from, in: query, schema: {type: string, default: start}, description: "start, tail, a time or a cut."}
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/event_from"
        - $ref: "#/components/parameters/event_to"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/key_prefix"
        - $ref: "#/components/parameters/follow"
        - $ref: "#/components/parameters/speed"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/cuts"
        - {name: latest, in: query, schema: {type: boolean, default: false}, description: "Only the latest event of each selected key, in key order. Allows key, key_prefix, limit and format."}
      responses:
        "200": {$ref: "#/components/responses/Events"}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams/{stream}/read:
    parameters: [$ref: "#/components/parameters/stream"]
    post:
      operationId: read_from_cut
      summary: Continue a read at a cut of any length. Needs the read right.
      parameters:
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/event_from"
        - $ref: "#/components/parameters/event_to"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/key_prefix"
        - $ref: "#/components/parameters/follow"
        - $ref: "#/components/parameters/speed"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/cuts"
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [cut], properties: {cut: {type: string}}}
      responses:
        "200": {$ref: "#/components/responses/Events"}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams:
    get:
      operationId: list_streams
      summary: List one page of the token's streams in name order. The page after the last is empty.
      parameters:
        - {name: after, in: query, schema: {type: string}, description: The last name of the previous page.}
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema: {type: object, properties: {streams: {type: array, items: {$ref: "#/components/schemas/Stream"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams/{stream}:
    parameters: [$ref: "#/components/parameters/stream"]
    put:
      operationId: create_stream
      summary: Create a stream. Needs the admin right.
      requestBody:
        content:
          application/json:
            schema:
              allOf: [$ref: "#/components/schemas/Settings", $ref: "#/components/schemas/FixedSettings"]
              properties: {split_at: {$ref: "#/components/schemas/Strings"}}
      responses:
        "201": {$ref: "#/components/responses/Stream"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: describe_stream
      summary: Get the settings, totals and active segments. Needs the read right.
      responses:
        "200":
          description: The stream.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Stream"]
                properties:
                  id: {type: string, description: Differs between streams that have had the same name.}
                  start_time: {type: string, format: date-time}
                  event_count: {type: integer}
                  appended_bytes: {type: integer}
                  untiered_bytes: {type: integer}
                  stored_bytes: {type: integer}
                  active_segments: {type: array, items: {$ref: "#/components/schemas/Segment"}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: update_stream
      summary: Change the given settings. Needs the admin right.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}
      responses:
        "200": {$ref: "#/components/responses/Stream"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: delete_stream
      summary: Delete a stream with its events and groups. Needs the admin right.
      responses: &success
        "200": {$ref: "#/components/responses/Success"}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams/{stream}/scale:
    parameters: [$ref: "#/components/parameters/stream"]
    post:
      operationId: scale_stream
      summary: Add and remove segment boundaries. Needs the admin right.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {split_at: {$ref: "#/components/schemas/Strings"}, merge_at: {$ref: "#/components/schemas/Strings"}}
      responses:
        "200": {$ref: "#/components/responses/Stream"}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams/{stream}/flush:
    parameters: [$ref: "#/components/parameters/stream"]
    post:
      operationId: flush_stream
      summary: Wait until all acknowledged events are in object storage and in the Iceberg table. Needs the admin right.
      responses: *success
  /v1/streams/{stream}/truncate:
    parameters: [$ref: "#/components/parameters/stream"]
    post:
      operationId: truncate_stream
      summary: Expire the events before a time. Needs the admin right.
      requestBody:
        content: {application/json: {schema: {type: object, required: [before], properties: {before: {type: string}}}}}
      responses: *success
  /v1/streams/{stream}/files:
    parameters: [$ref: "#/components/parameters/stream"]
    get:
      operationId: list_files
      summary: List the s3:// URLs of Parquet chunks. Needs the read right.
      parameters:
        - $ref: "#/components/parameters/from_time"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/key_prefix"
      responses:
        "200":
          description: The chunks.
          content: {application/json: {schema: {type: object, properties: {files: {$ref: "#/components/schemas/Strings"}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams/{stream}/segments:
    parameters: [$ref: "#/components/parameters/stream"]
    get:
      operationId: list_segments
      summary: List sealed and active segments, from a few epochs before a time. Needs the read right.
      parameters: [$ref: "#/components/parameters/from_time"]
      responses:
        "200":
          description: The lineage.
          content:
            application/json:
              schema:
                type: object
                properties:
                  time: {type: string, format: date-time}
                  complete: {type: boolean, description: "False if the list was cut off at about 5,000 segments."}
                  segments:
                    type: array
                    items:
                      allOf: [$ref: "#/components/schemas/Segment"]
                      properties:
                        event_count: {type: integer}
                        appended_bytes: {type: integer}
                        first_append_time: {type: [string, "null"], format: date-time}
                        last_append_time: {type: [string, "null"], format: date-time}
                        seal_time: {type: [string, "null"], format: date-time, description: When the segment was split or merged.}
                        tiered_event_count: {type: integer}
                        last_tiered_time: {type: [string, "null"], format: date-time}
                        successor_ids: {type: array, items: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams/{stream}/groups:
    parameters: [$ref: "#/components/parameters/stream"]
    get:
      operationId: list_groups
      summary: List reader groups and Kafka groups. Needs the read right.
      parameters:
        - {name: lag, in: query, schema: {type: boolean, default: false}, description: Add the lag of each reader group for which it is known within 4 s.}
      responses:
        "200":
          description: The groups.
          content:
            application/json:
              schema:
                type: object
                properties:
                  groups:
                    type: array
                    items: {type: object, properties: {name: {type: string}, member_count: {type: integer}, lag_event_count: {type: integer}}}
                  kafka_groups:
                    type: array
                    description: Absent if there are none.
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        topic: {type: string, description: The stream or one of its prefix topics.}
                        member_count: {type: integer}
                        lag_event_count: {type: integer}
                        partitions:
                          type: array
                          description: Those with a commit. The group's lag also includes the retained events of the others.
                          items:
                            type: object
                            properties: {partition: {type: integer}, committed_offset: {type: integer}, end_offset: {type: integer}, lag_event_count: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams/{stream}/groups/{group}:
    parameters:
      - $ref: "#/components/parameters/stream"
      - {name: group, in: path, required: true, schema: {type: string}, description: An admin names another principal's group as PRINCIPAL%2FGROUP.}
    get:
      operationId: describe_group
      summary: Get the members, positions and lag of a group. Needs the read right.
      responses:
        "200":
          description: The group.
          content:
            application/json:
              schema:
                type: object
                properties:
                  name: {type: string}
                  lag_event_count: {type: integer}
                  cut: {type: string}
                  members:
                    type: array
                    items:
                      type: object
                      properties: {id: {type: integer}, name: {type: string}, session_timeout_ms: {type: integer}, segment_count: {type: integer}}
                  segments:
                    type: array
                    items:
                      allOf: [$ref: "#/components/schemas/Segment"]
                      properties: {offset: {type: integer}, lag_event_count: {type: integer}, member_id: {type: [integer, "null"]}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: reset_group
      summary: Create a group, or move its positions. Needs the read right.
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [from], properties: {from: {type: string, description: "start, tail, a time or a cut."}}}
      responses: *success
    delete:
      operationId: delete_group
      summary: Delete a group. Needs the read right.
      responses: *success
  /v1/cluster:
    get:
      operationId: describe_cluster
      summary: Get the nodes and the health of the cluster. Needs the admin right on all streams.
      responses:
        "200":
          description: The cluster.
          content:
            application/json:
              schema:
                type: object
                properties:
                  healthy: {type: boolean}
                  problems:
                    type: array
                    items:
                      type: object
                      properties:
                        code: {type: string}
                        node_id: {type: [integer, "null"]}
                        message: {type: string}
                  controller_available: {type: boolean}
                  container_count: {type: integer}
                  ready_container_count: {type: integer}
                  under_replicated_extent_count: {type: integer}
                  feature_level: {type: integer}
                  awaited: {$ref: "#/components/schemas/Strings"}
                  nodes:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: integer}
                        address: {type: string}
                        http_url: {type: [string, "null"]}
                        zone: {type: string}
                        version: {type: string, description: The node's release and commit.}
                        roles: {$ref: "#/components/schemas/Strings"}
                        state: {type: string, enum: [up, draining, down, lost, unknown]}
                        controller_leader: {type: boolean}
                        segment_count: {type: [integer, "null"], description: Null while one of the node's containers has not reported.}
                        untiered_bytes: {type: [integer, "null"]}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/load:
    get:
      operationId: get_cluster_load
      summary: Get the counters of the containers that answer within 2 s. Needs the admin right on all streams.
      responses:
        "200":
          description: Counters, which restart when a container changes its owner.
          content:
            application/json:
              schema:
                type: object
                properties:
                  time: {type: string, format: date-time}
                  commit_bounds_us: {type: array, items: {type: integer}}
                  containers:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: integer}
                        event_count: {type: integer}
                        appended_bytes: {type: integer}
                        commit_counts: {type: array, items: {type: integer}, description: "Commits in each bucket, and then beyond the last."}
                        tiering_lag_us: {type: integer}
                        journal_capacity_bytes: {type: integer}
                        journal_free_bytes: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /iceberg/v1/config:
    get:
      operationId: get_iceberg_config
      summary: Get the configuration of the Iceberg REST catalog.
      parameters: [{name: warehouse, in: query, schema: {type: string}}]
      responses: &iceberg
        default: {description: As in the Iceberg REST catalog specification.}
  /iceberg/v1/namespaces:
    get:
      operationId: list_iceberg_namespaces
      summary: List the one namespace of the catalog.
      parameters: [{name: parent, in: query, schema: {type: string}}, {name: pageToken, in: query, schema: {type: string}}, {name: pageSize, in: query, schema: {type: string}}]
      responses: *iceberg
  /iceberg/v1/namespaces/{namespace}:
    parameters: [$ref: "#/components/parameters/namespace"]
    get:
      operationId: get_iceberg_namespace
      summary: Describe the namespace.
      responses: *iceberg
    head:
      operationId: check_iceberg_namespace
      summary: Check that the namespace exists.
      responses: *iceberg
  /iceberg/v1/namespaces/{namespace}/tables:
    parameters: [$ref: "#/components/parameters/namespace"]
    get:
      operationId: list_iceberg_tables
      summary: List the streams that the token may see. There is one page.
      parameters: [{name: pageToken, in: query, schema: {type: string}}, {name: pageSize, in: query, schema: {type: string}}]
      responses: *iceberg
  /iceberg/v1/namespaces/{namespace}/tables/{stream}:
    parameters: [$ref: "#/components/parameters/namespace", $ref: "#/components/parameters/stream"]
    get:
      operationId: get_iceberg_table
      summary: Load a stream's table. Needs the read right.
      parameters: [{name: snapshots, in: query, schema: {type: string}}, {name: referenced-by, in: query, schema: {type: string}}]
      responses: *iceberg
    head:
      operationId: check_iceberg_table
      summary: Check that a stream exists.
      responses: *iceberg
  /metrics:
    get:
      operationId: get_metrics
      summary: Get this node's Prometheus metrics. Needs the read right on all streams.
      responses: &text
        "200": {description: The text.}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get: {operationId: get_health, summary: Succeed while the process serves requests., security: [], responses: *success}
  /readyz:
    get: {operationId: get_readiness, summary: Succeed while the node is up and its containers can commit., security: [], responses: *success}
  /openapi.yaml:
    get: {operationId: get_openapi, summary: Get this description., security: [], responses: *text}
  /:
    get: {operationId: get_console, summary: Get the web console., security: [], responses: *text}
  /console/{file}:
    parameters: [{name: file, in: path, required: true, schema: {type: string}}]
    get: {operationId: get_console_file, summary: Get a file of the web console., security: [], responses: *text}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    event_from: {name: event_from, in: query, schema: {type: string}, description: Only events whose event time is this time or later.}
    event_to: {name: event_to, in: query, schema: {type: string}, description: Only events whose event time is before this time.}
    key: {name: key, in: query, schema: {type: string}}
    follow: {name: follow, in: query, schema: {type: boolean, default: false}, description: Continue beyond the present tail.}
    speed: {name: speed, in: query, schema: {type: number}, description: "The seconds of append time to send in one second, or of event time with event_from or event_to."}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1}, description: End after this many events.}
    format: {name: format, in: query, schema: {type: string, enum: [json, value], default: json}}
    cuts: {name: cuts, in: query, schema: {type: boolean, default: false}, description: Add lines with a cut at which a later read can continue. Excludes limit and format=value.}
    stream: {name: stream, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9._-]{1,249}$"}}
    namespace: {name: namespace, in: path, required: true, schema: {type: string, enum: [streams]}}
    from_time: {name: from, in: query, schema: {type: string}, description: "An inclusive append time: ISO 8601, now, or a duration ago."}
    to: {name: to, in: query, schema: {type: string}, description: "An exclusive append time: ISO 8601, now, or a duration ago."}
    key_prefix: {name: key_prefix, in: query, schema: {type: string}}
  responses:
    Events:
      description: One line for each event. After a failure, the connection closes without the last chunk.
      headers:
        Resolved-Times: {schema: {type: string}, description: "The time parameters as a query string, with each duration ago replaced by its time."}
      content:
        application/x-ndjson:
          schema:
            oneOf:
              - $ref: "#/components/schemas/Event"
              - {type: object, required: [cut], properties: {cut: {type: string}}}
              - $ref: "#/components/schemas/Error"
        text/plain: {schema: {type: string}}
    Success:
      description: Success.
      content: {application/json: {schema: {type: object}}}
    Stream:
      description: The stream after the change.
      content: {application/json: {schema: {$ref: "#/components/schemas/Stream"}}}
    Error:
      description: A failure.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Strings: {type: array, items: {type: string}}
    Settings:
      type: object
      properties:
        segment_target_bytes_per_s: {type: integer, minimum: 1}
        retention_ms: {type: integer, minimum: 0, description: 0 means no limit.}
        retention_bytes: {type: integer, minimum: 0, description: 0 means no limit.}
        quota_bytes_per_s: {type: integer, minimum: 0, description: 0 means no limit.}
        priority: {type: string, enum: [high, normal, low]}
        prefix_topics: {type: array, items: {type: string}, description: "Kafka topics to add, each as STREAM.SUFFIX=KEY_PREFIX."}
    FixedSettings:
      type: object
      properties:
        routing: {type: string, enum: [ordered, hashed, partitioned]}
        partition_count: {type: integer, description: Positive exactly if the routing is partitioned.}
    Stream:
      allOf: [$ref: "#/components/schemas/Settings", $ref: "#/components/schemas/FixedSettings"]
      properties: {name: {type: string}, epoch: {type: integer}, active_segment_count: {type: integer}}
    Segment:
      type: object
      description: In start and end, a backslash and each byte that is not printable ASCII is written as \xNN.
      properties: {id: {type: integer}, container_id: {type: integer}, start: {type: string}, end: {type: [string, "null"]}}
    AppendResult:
      type: object
      properties: {acknowledged_count: {type: integer}, appended_count: {type: integer}, duplicate_count: {type: integer}}
    Event:
      type: object
      description: Bytes that are not UTF-8 are in the field with the suffix _base64.
      required: [append_time, segment_id, offset]
      properties:
        key: {type: [string, "null"]}
        key_base64: {type: string}
        value: {type: [string, "null"]}
        value_base64: {type: string}
        append_time: {type: string, format: date-time}
        event_time: {type: string, format: date-time}
        segment_id: {type: integer}
        offset: {type: integer}
        headers:
          type: array
          items: {type: object, properties: {name: {type: string}, value: {type: [string, "null"]}, value_base64: {type: string}}}
    Error:
      type: object
      required: [error, message, retryable]
      properties:
        error: {type: string}
        message: {type: string}
        retryable: {type: boolean}
        line: {type: integer, description: The invalid line of an append.}
        acknowledged_count: {type: integer, description: The events of an append that are stored.}
        uncertain_count: {type: integer, description: The events of an append that may or may not be stored.}
