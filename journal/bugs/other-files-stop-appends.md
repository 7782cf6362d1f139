# Other files that filled the disks stopped appends

**Found by** a model tester of the journal. With full file systems and preallocated journals, a pause of 2 s caused an election, which no voter
could save. Without a controller, a new writer failed after 30 s.

**Cause.** Only the journal was preallocated. Ratis creates new files for each term, segment and snapshot.

**Fix.** `SpaceReserve` holds 32 MiB in the voter's directory, and refills it while 64 MiB are free. A voter that has no leader or a failed write, and
under 4 MiB free, releases 4 MiB at a time. Releasing as soon as the disk fills was rejected, since the other program would take it all.

**What remains.** Ratis cannot write into existing files, so a program that keeps taking each released step can exhaust the reserve. The voter is
then suspended and reported, as before, and open writers continue. On a full disk, a segment roll fails once before space is released, which costs an election.

**Test.** `RatisFullDiskTest.votersContinueFromTheirReserveWhileOtherFilesFillTheDisk`.

**Cost.** 32 MiB for each node with the controller role, inside the 256 MiB that the journal already left free.
