# A truncation of a wide stream blocked a container's loop

**Found by** a model tester of the core. With 38,000 segments, one step took 1.2 s, and another stream's appends waited 0.9 s.

**Cause.** `SegmentRemoval.containsSegment` searched the list of kept ids linearly for each segment.

**Fix.** The constructor sorts the list, also when it decodes one of an earlier release, and the search is binary.

**Test.** `SegmentRemovalTest` counts the reads of the list: 6 million for 2,000 kept ids before the fix.

**Cost.** None. The encoding is unchanged.
