# ListOffsets answers a prefix topic with the offset of another

**Found by** a tester, from the code that is keyed by stream id. **Fixed** before its release.

**Symptom.** A stream with two prefix topics was deleted and created again, and the controller then took over 1 s to answer. One ListOffsets request for both topics got
the same end offset for both. A consumer that starts there skips events or is out of range. Without the delay, the offsets were right.

**Cause.** The node used its cached layouts, found the old stream deleted, and fetched the current layout once for each stream id of the request. A prefix topic has its stream's id, so the second
topic was looked up with the first one's layout.

**Fix.** `OffsetQueries` keeps those layouts by topic name.

**Test.** `PrefixTopicIT.listsEachTopicsOwnOffsetAfterItsStreamWasCreatedAgain`. Its first version passed, because each connection can get another loop, and only one had the old layouts.
