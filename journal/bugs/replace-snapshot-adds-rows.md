# A `replace` snapshot added rows

**Found by** a model tester of specifications.

**Symptom.** A Spark job queried one snapshot and continued incrementally from it. 10,000 of 30,031 rows were in neither result, without an error.

**Cause.** A chunk was in the `append` of the version that first saw it in the change log, although the cut still hid its rows. They became visible in a later `replace`, which incremental readers skip.

**Fix.** `AppendBuilder` appends a slice in the version whose cut passes it. The table property `tierstream.unappended-chunks` has a bit mask for each chunk with slices left, also after a compaction has
replaced the chunk, and after an `overwrite`. An incremental reader takes whole files and ignores deletes. So if the cut divides a chunk, the due row groups are copied to files under the table's `excerpts/`,
which only the append names. A cut inside a slice, which only a race with a compaction can cause, makes the version an `overwrite`.

A writer of format version 4 would drop the property and never append those rows, so this starts at feature level 5.

**Rejected.**

- Appending a divided chunk when all of it is visible turns the missing rows into duplicates.
- Lowering the cut to whole chunks lets one quiet key delay all others, and fails once a compaction joins visible and hidden rows.
- Deriving the appended slices from the previous cut needs no mask, but depends on the start and the discarded segments of that version too.

**Test.** `IncrementalReadTest`.

**Cost.** A divided chunk is copied once, and the copies stay as long as their snapshots. The footer of a pending chunk is read twice for each version. More unappended chunks than one batch, 4,096 with the default heap, make an `overwrite`.
