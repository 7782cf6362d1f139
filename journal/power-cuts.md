# Power cuts on separate machines

**Question.** The append and sync paths have changed since the last test on separate machines. Is an acknowledged event lost when one, two or all three servers lose power
under load, also while syncs are slow? A kill keeps the page cache, so one machine cannot answer this.

**Plan.** Three servers of 4 cores, and a client machine that runs the S3 emulator and never loses power. Test direct and buffered journal writes, and a control without syncs, which must lose events.
