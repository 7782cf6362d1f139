# The manual's migration replaced a stream's retention

**Found by** a model tester of connectors, who followed "Moving from Kafka". Streams that were created with 730 days got the source topic's 20 s, and lost all 1,000 copied events.

**Cause.** MirrorMaker 2 copies topic settings by default, and the manual's step did not turn that off.

**Fix.** The step has `sync.topic.configs.enabled=false`. The server cannot tell MirrorMaker's request from an operator's, and a Kafka broker applies it too.

**Test.** `KafkaToolsIT.mirrorMakerCopiesAStreamAndItsLaterEvents` takes these settings from the manual, and checks the copy's retention. **Cost.** None.
