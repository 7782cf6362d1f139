# A new producer's first batches to a recreated topic were reordered or lost

**Found by** a model tester of clients and connectors. Ten seconds after the topic was recreated, kcat had up to 6,600 acknowledged records out of order, and with `acks=0` lost up to 6,681 of 100,000.

**Cause.** A listener answered from a cached layout of any age, and refreshed it afterwards. The first pipelined batches went to the deleted stream and failed, and later ones overtook their retries.

**Fix.** A request waits for the controller's layout if the cached one is older than 2 s, and falls back to that one if no answer comes. A topic that is deleted and created within those 2 s, under a running
producer, can still fail the first batches, as a Kafka broker does until its metadata is current.

The first attempt made the first request of every connection wait. That closes the 2 s too, but delayed a reconnecting producer by 1 s whenever the controller was unreachable, and two fault tests showed it.

The second attempt noted a silent controller for each topic. A model tester of this fix found `controller-outage-stalls-producer-per-topic`: without voters, a producer of 120 topics waited 1 s for each in turn, up to 35 s.
An overdue lookup of any stream now ends the wait of all.

**Tests.** `UnsequencedProduceTest.storesTheFirstBatchOfANewConnectionInARecreatedTopic` and `onlyOneTopicWaitsForASilentController`.

**Cost.** One round trip to the controller for a topic's first batch after 2 s without one on that event loop, and once up to 1 s when the controller stops answering. Not measured.
