# A slow link of the controller leader can stall a key for over 5 s

**Open.** Nothing is lost. It has shown only in the simulator, and its cause has not been traced.

**Found by** `GreyFailureTest.nodeOnSlowLinkGetsContainersWithBackoff`, whose seed 2 stalled for 6.4 s at `6a00be4f`. Later commits changed that seed's schedule.

| Commit | Seeds above 5 s, of 48 | Longest stall |
| --- | --- | --- |
| `27b4a36d` | 0 | 4.6 s |
| `8eaf7ab8` | 1 | 5.6 s |

**Suspected cause.** Since [slow-uplink-livelock](slow-uplink-livelock.md), a client keeps a connection on which bytes still arrive. That fix stays,
because a writer on a slow link never finished without it.

**Test.** `GreyFailureTest.slowLinkOfTheLeaderNeverStallsAKeyBeyondTheBound` is expected to fail. It searches seeds, since every change moves the failing ones.
