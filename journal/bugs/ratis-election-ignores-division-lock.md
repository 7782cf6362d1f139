# An election of Ratis does not take the lock that guards a snapshot's installation

**Open; a defect of Ratis.** Found by a model reviewer who compared the code with the source of Ratis.

**Symptom.** None has been seen. A voter's term can change while `RaftCallHandler` installs a snapshot under the division's lock; the reviewer derived no violation of safety from it. By the same review, `close` can deadlock with the eviction of the log's cache, which would hang a voter that reopens after a failed write.

**Cause.** In Ratis 3.3.0, the election's thread locks an adapter of its own instead of the division. The review found both defects in 3.3.1 too; see pull requests 1655 and 1617 of Ratis.

The adapter is private to each election, so this code cannot lock it. The fix is a release of Ratis with both changes.

**Test.** `RatisStateChangeTest.electionWaitsForTheLockOfTheDivision`, which is expected to fail. The deadlock has no test.
