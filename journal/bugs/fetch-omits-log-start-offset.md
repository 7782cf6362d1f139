# Fetch responses had no log start offset

**Found by** a model tester of Kafka responses.

**Symptom.** The Java consumer's `records-lead-min` was NaN.

**Cause.** `FetchSession` never set the field.

**Fix.** A cursor of a topic that starts at offset 0 reports that at once. Each cursor also searches for the earliest offset once a minute, in the background, one at a time on a connection.
Searching at each new cursor was rejected: a rebalance would read a slice of every segment of a truncated topic.

**Test.** `RangeSearchTest.fetchReportsTheEarliestOffset`.

**Cost.** For a truncated topic, up to one slice of each segment a minute for each consumer. The value is unknown in a cursor's first minute, and up to a minute old afterwards.
