# Concurrent HTTP lookups exhausted the heap

**Found by** a model tester of limits. 500 clients read the latest events of 12 keys with values of 2 MB, and the node exited within seconds.

**Cause.** A cursor holds a page of each container, which can exceed its size by one event. Only merged events counted as read memory, so every request was admitted.

**Fix.** The cursor reports its pages as they arrive, and they count as read memory. Beyond the limit the request gets `THROTTLED`, frees its pages at once and
repeats no request. The requests of a client that has left are not repeated either.

**Rejected.** Reserving before the request: the worst case is 8 MiB for each container, which would allow a few lookups at a time, and the nominal size bounds nothing.

**Test.** `HttpQueryLimitsTest.refusesLookupsWhosePagesExceedTheReadMemoryWhileOneContainerIsUnreachable`.
**Cost.** A read that has begun can end with `THROTTLED` while the node is beyond its limit, as other reads can.
