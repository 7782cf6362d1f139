# Members of `read --group` in containers expired each other

**Found by** a model tester of earlier leads. A pause of 6 s repeated 2,070 events.

**Cause.** Every member was named `read-1`, and the coordinator takes an equal name for a restart.

**Fix.** The name has a random suffix. A host name would be shared by containers on the network of their host.

**Tests.** `PollPrinterTest.membersWithOnePidHaveDifferentNames`.

**Cost.** None: a killed member still loses its segments 500 ms after its connection closes.
