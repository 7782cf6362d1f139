# A long retention broke `stream list` for everyone

**Found by** a model tester of the clients.

**Symptom.** After a Kafka client set `retention.ms=9999999999999`, `stream list` and `stream describe` ended with `ArithmeticException`.

**Cause.** `Units.formatDuration` converted to a `long` of nanoseconds, which holds 292 years.

**Fix.** It computes with `BigInteger`, for every caller.

**Test.** `UnitsTest.formatsADurationThatExceedsTheRangeOfNanoseconds`.

**Cost.** None.
