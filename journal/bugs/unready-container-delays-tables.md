# Each container that could not start delayed every Iceberg table by 30 s

**Found by** a model tester of the operator's tools. With four added containers that could not start, and that no stream used, an event was
missing from its table after 130 s, at a `catalog.interval` of 2 s.

**Cause.** `TablePublisher` asked the containers for their changed streams in turn, and started no update before the last had answered or timed out.

**Fix.** `ContainerPoller` asks them concurrently. A round waits at most 1 s for its new calls. A slower call continues, and counts in the round after it ends.

**Test.** `ContainerPollerTest`.

**Cost.** Changes that only a container with an answer time of over 1 s reports are published one interval later.
