# A salvage with an old controller log misses the events of later extents

**Open.** It needs the loss of the newer directories of a majority of the voters. The restore still returns all flushed events.

**Found by** a model tester of the operator's tools. The only voter started from an old copy, and `declare-lost` made it lead. All nodes had restarted once
since the copy. `read --untiered` returned 0 of 1,000 acknowledged events from three intact replicas. After a rolling restart, no container recovered.

**Cause.** The extent lists and owner epochs are in the controller's log. `Recovery` reads only the listed extents, and the old log grants epochs that
were already used. In the simulator, an owner then wrote a second value at one index of a replica, so the attempt can also damage the journal.

**Considered, from the source; none was built.**

- Raising all epochs after a declared loss prevents the overwriting, but finds no later extent.
- Waiting when a replica has an unlisted epoch returns nothing either, and would stop a cluster whose majority of voters was wiped.
- A full fix also rebuilds each extent list from the inventories of all journal nodes. An inventory does not say where a later owner sealed an epoch, and
  the recovered entries can name streams and segments that the old log lacks.

**Test.** `OldControllerLogTest.returnsUntieredEventsOfLaterExtents` is expected to fail.
