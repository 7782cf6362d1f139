# One full journal stopped all splits and creations, without a sign

**Found by** a model developer, by reading.

**Symptom.** In a simulated cluster, an overloaded stream kept one segment while the journal of any container had reserved a third of its space, and
the status was healthy. The last report of an unavailable container blocked every creation until that container returned.

**Cause.** `GrowthAdmission` compared the growth with the reports of all containers, whichever received the segments. The leader discarded the result
of an automatic split.

**Fix.** Only the containers of the new segments count, and placement avoids a store without space unless all are alike. `SplitRefusalMonitor` raises
`splits_refused` when the splits of a stream have failed for eight polls, also if their container has withheld them.

**Tests.** `GrowthLimitsTest`: `splitsOntoOtherStoresWhileOneJournalHasNoSpaceForCheckpoints`,
`ignoresTheLastReportOfAnUnavailableContainerThatGetsNoSegment`, `reportsRefusedAutomaticSplitsUntilTheySucceed`.

**Cost.** One more problem code.
