# Over 1,024 Kafka producers ahead of a quota block all others of their stream

**Open.** Found by a model reviewer of the known limits.

**Symptom.** The first batch of a new idempotent producer times out, although it has used none of the quota.

**Cause.** A container tracks the debts of a [limited number of producers](../../docs/kafka.md#ordered-and-hashed-streams), and beyond that makes all of them wait.

No fix has been built.

**Test.** `ProduceQuotaTest.admitsANewProducerBeyondTheLimitOnDebts`, which is expected to fail. `admitsANewProducerBesideManyThatAreAheadOfTheQuota` is its control.
