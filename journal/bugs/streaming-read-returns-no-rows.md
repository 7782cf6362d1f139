# Spark's streaming read of a table returned no rows and no error

**Found by** a model tester: 0 of 1,230 rows, and an error only at the table's next commit.

**Cause.** Each version has one snapshot, which Iceberg labelled `append` whenever it only added files. Spark starts a stream at the oldest
snapshot that it finds, and returns the files that each `append` added. It thus took the last few files, or none, for the whole history.

**Fix.** The snapshot is stored as an `overwrite`, which is what it is to a reader without its predecessors, and Spark refuses it in the first batch.
That alone was not enough: for a snapshot that adds no file, Spark plans no batch and never reads the label, which the test showed in a later run.
So each version also has a parent with the same manifest list, and Spark refuses the step to its child.
A version now also [keeps append snapshots](../typed-columns.md#incremental-reads), and this pair starts only a history that lacks the table's beginning.

**Test.** `SparkTableIT` continues one streaming read through all its faults and expects every row once. After a restore, both that read and a new one must fail.
