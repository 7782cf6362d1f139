# librdkafka waited silently for the new group protocol

**Found by** a model tester of the clients.

**Symptom.** With `group.protocol=consumer`, librdkafka 2.14.1 got neither a record nor an error in 55 s, although the manual says that the setting is refused.

**Cause.** The listener did not advertise ConsumerGroupHeartbeat, so it never got a request to refuse. Kafka's Java client reports that absence, but librdkafka does not.

**Fix.** Clients that name themselves librdkafka or `confluent-kafka-*` are offered the request, and get `UNSUPPORTED_VERSION`, which they report as fatal.
Others are not offered it, since they might select the new protocol by themselves. An application that overrides librdkafka's `client.software.name` counts as another client.

**Test.** `KafkaProtocolTest.offersTheNewGroupProtocolOnlyToLibrdkafkaAndRefusesIt`.

**Cost.** None.
