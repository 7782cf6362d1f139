# A salvage omits a stream whose creation the lost log had not finished

**Open.** It needs the loss of the controller's log while only some containers have created a stream's first segments. The creation was never confirmed, but another client
can have appended to those segments. The leader logs the stream's name, and a read fails with `STREAM_NOT_FOUND`.

**Found by** a model developer, as what remains of [salvage-misses-later-streams](salvage-misses-later-streams.md).

**Cause.** A container's listing is the same if it has not yet created the stream, has already deleted it, or has recovered without its journal nodes.

**Considered; not built.** Creating the missing segments would revive a deleted stream in the second case, and make a read silently short in the third.

**Test.** `RollbackTest.salvagesAStreamThatOnlySomeContainersHaveCreated` is expected to fail.
