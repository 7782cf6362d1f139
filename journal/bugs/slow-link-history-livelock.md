# A history read over a slow link returned nothing

**Found by** a model tester of readers.

**Symptom.** At 2 Mbit/s, a reader received 84 MB of a stream of 68 MB, and printed no event.

**Cause, fix, test and cost.** See [history-read-slow-link-livelock](history-read-slow-link-livelock.md).
