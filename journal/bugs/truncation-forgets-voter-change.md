# A former leader forgot a change of the voters, and undid it when it led again

**Found by** a model developer, who killed the leader during `change-voters` on real processes. The change to voters 1, 2 and 4 completed without
it. Two elections later it led with voters 1, 2 and 3. Two such sets can each elect a leader.

**Cause.** A Ratis 3.3 follower adopts the configurations of an append, then truncates its conflicting entries, and with them forgets every configuration
from that index on. The log is right, but memory is wrong until a restart. A repeated append likewise drops the configurations after its last entry.

**Fix.** `RaftCallHandler` truncates the log before it passes on the append, under Ratis's lock, and turns an append that the log contains into a heartbeat.

**Tests.** `RatisFollowerTest.appendThatTruncatesTheLogSetsItsConfiguration` and `repeatedAppendKeepsALaterConfiguration`.

**Cost.** Ratis keeps a small record of each truncated entry until the process ends.
