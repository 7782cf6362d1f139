# Without any voter, a Kafka producer stalls on a node that has not served its topic

**Open.** Nothing is lost. **Found by** a model tester of the fixes for writers.

**Symptom.** Six nodes had three dedicated voters, which were all killed. A Java producer that had used one of 12 partitions sent a record to each. Eight waited until the voters returned.

**Cause.** From reading, `ProduceRequests` needs the topic's layout. Each listener caches it at its first use, and only a voter can supply it.

**Not attempted.** Fetching the layout from another node's cache needs a check that the topic has not been deleted and created again, which is what the voters answer.

**Test.** `IdempotentProduceTest.continuesWithoutVotersAtAListenerThatHasNotServedTheTopic` is expected to fail.
