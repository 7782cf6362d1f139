# A truncation inside a merged chunk of small events stopped the cluster

**Found by** a model tester of tiering.

**Symptom.** The start of a stream moved near the end of a chunk of 141 million events. Each node that took over the tables ran out of heap, also after a restart.

**Cause.** `RowSelection.findHiddenRows` collected the index of every hidden row, at 16 bytes a row.

**Fix.** The indexes go straight to `PositionDeleteWriter`, which encodes a row group for every 262,144. Existing chunks therefore work, and merged
chunks need no limit on rows. Ranges were rejected: a slice is sorted by key, so its expired rows alternate with the others.

**Test.** `TableUpdateTest.hidesHundredsOfMillionsOfRowsOfOneChunk`, which ran out of heap before.

**Cost.** None. A delete file can have several row groups.
