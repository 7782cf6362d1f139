# One event time before 1970 stopped every Kafka Connect sink of its stream

**Found by** a model tester of the Kafka listener.

**Symptom.** A sink's task failed with `Invalid record timestamp` at each restart, even with `errors.tolerance=all`.

**Cause.** Native writers can store event times from the year 1, and the listener sent them as negative timestamps. Kafka's only negative timestamp is -1, for none.

**Fix.** Such a record has the timestamp -1. The value 0 and the append time were rejected, since a seek by time would then pass a record whose timestamp matches.

**Test.** `PartitionCursorTest.sendsNoTimestampForAnEventTimeBefore1970`.

**Cost.** Kafka clients no longer see such a time. Kafka Streams needs a timestamp extractor that accepts records without one, as it does on Kafka.
