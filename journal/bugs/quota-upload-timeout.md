# An upload under a quota failed after 60 s, and no repeat got further

**Found by** a model tester of the listeners.

**Symptom.** A POST of 7.5 MB at 100 KB/s got 503 three times, with 5,866, 5,874 and 5,874 of 7,500 lines stored.

**Cause.** That of [quota-fails-writer](quota-fails-writer.md). A repeat also spent its 60 s on duplicates, which were charged before deduplication.

**Fix.** As there. Only new events count against a quota or the journal's pacing.

**Tests.** As there, and `QuotaTest.chargesNoQuotaForDuplicates`.

**Cost.** A quota does not limit the traffic of duplicates.
