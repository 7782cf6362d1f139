# Reader groups

## Problem

Several processes must share a stream whose segments split and merge hundreds of times in seconds. A key must not be handed to
its next reader until the previous one has processed it, and a handover must not cost a visible pause. None of this may load the
controller or the append path.

## Decisions

Only the chosen options were built. The others were rejected by reasoning, not by measurement.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Coordinator | The container of the stream's first segment. It is known from the initial layout, which never changes | A hash over the containers: their number grows. The controller: commits would need its quorum |
| What is logged | Members and assignments, as well as positions | Positions only: a new owner could not tell whose uncommitted progress is valid, so every failover would repeat events |
| Fencing | A generation for each assignment of a segment | One for the whole group: each split would invalidate every member's commit in flight |
| Transport | A connection with pushed deltas; the full assignment only on attaching | Polling for the assignment: its interval is added to every split, and each answer would list up to 2,000 segments |
| Successors | The member reports the end and the successors; the coordinator assigns them after one commit | Members start successors themselves: saves that commit, but merges need the coordinator anyway, so there would be two paths |
| Client queue | On the event loop; `poll` is a call to that loop | Shared under a lock, as in the plain reader: a revocation would race with a poll, in code that the simulator does not run |
| Reset to a time | Resolved to exact offsets by reading each segment's first event | A stored time filter: lag would count skipped events, and an idle segment would never lose them |
| Repeated reset or delete | Conditional on the generation that the caller saw | A request token: it remembers only the last request |
| End of a bounded read | When the group's committed positions have passed the tail | Stopping each segment at the member's own cut: two members with crossing cuts would wait for each other forever |
| Session age | Counted in coordinator ticks | Clock time: a paused coordinator would expire every member before it reads their heartbeats |

The frontier rule ("no known unfinished segment with a smaller id overlaps it") was a scan of all unfinished segments for each
successor. It is now an interval map from each key to its oldest unfinished segment, shared by the reader and the coordinator.

## Traps found in review, before any test ran

- A segment that is assigned again to the same member can start below its old subscription. Messages of that subscription that are
  still in transit look like a gap. The channel therefore reconnects in this one case.
- Progress measures the member when the member is the bottleneck. A slow member looks lightly loaded and would attract ever more
  segments, so the segments of a backlogged member count as at least average.
- An interrupt can arrive after the loop has handed out a poll's events. Throwing would lose them at the next poll, so the poll
  returns them and keeps the interrupt status.
- The journal reserves space for the next checkpoint, estimated from the records since the last one. Position records replace state
  and do not add to it, so they are left out of the estimate; otherwise a busy group would throttle appends on a small journal.

## Measurements

Three local nodes with journals on tmpfs (not durable), on 32 cores shared with other work (load average 26 to 84). Two runs of a
throwaway program; the groups and the plain reader ran at the same time or alternately.

2,000 segments, 20,000 events/s of 100 bytes, three members and one plain reader. One key at a time got 1,000 events/s for about
120 ms, with or without a split of its segment; the figure is the worst delay from `append` to `poll` in each of 80 such windows.

| Worst delay in a window (ms) | Run 1: p50, p90, max | Run 2: p50, p90, max |
| --- | --- | --- |
| Group, split | 12.8, 20.8, 55.3 | 10.6, 14.3, 45.7 |
| Plain reader, split | 12.2, 20.1, 56.4 | 10.3, 12.6, 24.9 |
| Group, no split | 9.3, 14.4, 27.7 | 8.0, 11.5, 18.0 |
| Plain reader, no split | 9.3, 14.5, 26.9 | 7.6, 11.1, 17.9 |

The coordinator adds about 0.5 ms to a typical split, because it overlaps with the activation of the successors. Members starting
successors themselves would gain no more than that. No event was lost, repeated or reordered, and the members' shares were within 4%
of the mean.

| Bounded read of tiered data, one member (ms) | Group | Plain reader |
| --- | --- | --- |
| 400 segments in 200 successive epochs, 20,000 events | 6305, 3519, 3268; 3535, 2517, 2517 | 3533, 2698, 2557; 2363, 2045, 2022 |
| 4 segments, 2,000,000 events of 100 bytes | 531, 515, 515; 522, 517, 523 | 279, 259, 231; 243, 314, 214 |

Both readers wait for one object store read in each epoch; reading ahead into waiting successors would help both. The first group
run in each series also read the objects first. Group times are quantized: the end is checked on the report timer, every 250 ms.

## Simulation

Half of the simulated streams have two or three group members that close, abort, crash and stall under all faults. In 8,000 seeds
there were 3.5 million deliveries, 15,298 revoked segments and 13,867 redeliveries, and no violation of order, loss or redelivery.

Five of those seeds made no progress. In three, appends stayed throttled on a 256 KiB journal; one of them fails in the same way
without groups. Two were a defect of the workload: its members left for good once every acknowledged event was processed, and
another append was acknowledged after that. They now join again, and the requirement is unchanged.

Defects that were injected on purpose, with 600 seeds each:

| Defect | Failing seeds |
| --- | --- |
| A segment is released when its events are polled, not processed | 232 |
| A successor starts after its first parent | 253 |
| Answers are sent before their commit (they then also overtake the answer to an attachment) | 291 |
| The polled offset is committed instead of the processed one | 28 |
| Queued events of an earlier assignment are returned | 6 |
| A revoked segment is finished although queued events were dropped | 1 |
| A restarted segment reuses its connection | 0 |

The simulator is weak on the last two, which need narrow races. `MemberAssignmentTest` fails for each of them.

## What `close` commits

At first `close` counted the last poll as processed, as Kafka's consumer does, and `abort` did not. A `try` with resources therefore
lost the rest of a poll whose processing threw, unless the application added a `catch`. The documentation showed that `catch`, which was
no fix. Now `close` is the safe one, and `commitAndClose` is explicit. Omitting it repeats one poll instead of losing one.

## The resulting rules

### What is delivered again

A segment always continues at its committed position, so the first deliveries of each key are in append order in every case.

| Event | Delivered again |
| --- | --- |
| A member joins or calls `commitAndClose`; segments move, split or merge | Nothing |
| A node fails, or the whole cluster restarts | Nothing, for a member that reaches the new owner within `sessionTimeout` of its recovery |
| A member calls `close` | The events that it polled and had not processed: by default, its last poll |
| A member crashes | The events of its last poll, and those that it processed since its last commit: at most 250 ms and one journal commit earlier, on a healthy cluster. See below for how long its segments pause |
| A member is cut off or paused for longer than `sessionTimeout`, or its connection closes and it needs over 500 ms to reach the same coordinator again | Everything that it polled after its last commit. It keeps returning the events that it has for up to `sessionTimeout` after it was cut off, so these are included |
| An application exceeds `processingTimeout` and then `sessionTimeout` | The events that it polled and had not processed |

The segments of a crashed member continue 500 ms after its connection has closed, or at once when a member with the same `memberName`
joins. If its machine has failed, the connection stays open: they continue 1 s after such a join, and otherwise after `sessionTimeout`.

An expired member joins again by itself, and its old positions are never saved. A `commit` or `close` that would have covered them
throws `MEMBER_EXPIRED`; one that cannot reach the cluster throws `TIMEOUT`, and may still take effect.

A member stops returning events when it has had no answer for `sessionTimeout`, or no connection for 500 ms. An expired member may nevertheless still be
processing its last poll while another member receives the same events, and a replaced coordinator that is cut off together with it
can answer it for longer. To discard repeats, store the highest `(segmentId, offset)` of each key with your results: that pair
increases along every key.

### Sharing

A segment has one member at a time, so members beyond the number of segments are idle. A segment's load is its event rate. After a
member joins or leaves, and every 2 s, segments move if two members differ by more than 30% of the mean load. A successor goes to
the least loaded member.

### Replay as a group

`--key`, `--key-prefix`, `--event-from`, `--event-to`, `--to` and `--speed` apply to a member as to a single reader. In Java, pass them with
`GroupOptions.withSelection(ReaderOptions)`.

| Option | In a group |
| --- | --- |
| Key or event time filter | Other events count as processed for the whole group, so give every member the same filter |
| End time | Members end when the group has reached it, and later events stay unread. It excludes `--follow` |
| Speed | Each member is paced from its own oldest event |

A group that its members create at a time (`--from`, or `start`) fetches the same slices as a single reader, whatever the number of
members. Until a member has reached that time in a segment, the lag includes the segment's earlier events. A segment outside the key
filter is not read: its position moves to its tail every 500 ms. `tierstream bench group-replay` compares such a group with one reader.

### How it works

The container of a stream's first segment coordinates all its groups. Members, assignments and positions are records in that
container's log and a part of its checkpoint, and are revealed only after they commit. The controller takes no part, and needs no
quorum. Each assignment has a *generation*, and progress that names an older one is ignored. Members report only the positions that
changed, and an idle group writes nothing. Events go directly from the stores to the members, as for any reader.

## Start and end times without reading every segment

Each member resolved both times to offsets by reading the first event of every segment, whatever its key filter. In the simulator, 50
members that selected 20 of 1,100 slices made 1,381 GETs.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Start time of a new group | The tails show which segments have an event at or after the time. The group stores the time for those, and the member that holds one seeks in it | One member resolves offsets while the others wait: it needs an election, and still reads unselected segments. One time for the whole group: an idle segment would never advance |
| End time | The cursor stops there, and the member reports that with its progress | Offsets of the end time: a second search for each member |
| Segments outside the filter | Their tails are polled every 500 ms | Subscribing: it pushes their events and pages through their index |
| Reset to a time | Still exact offsets: it runs once, and has no filter | |

`bench group-replay` (400 segments, 50 members, 30 ms for each GET, tmpfs) ran on 18 cores with a load average of 38 to 166.

| Version | Group GETs | Reader GETs | Group's first event (ms) |
| --- | --- | --- | --- |
| Lazy seek, just after a restart | 165 | 33 | 3,363 |
| A join leaves seeking segments with their member, just after a restart | 91 | 69 | 2,893 |
| The same without the restart | 51, 60, 44 | 62, 64, 62 | 3,489, 3,687, 2,376 |
| End checks slow down with the group's size | 671, 38, 42 | 176, 61, 60 | 3,264, 968, 862 |
| The same, with compaction off in the benchmark | 46, 47, 40 | 64, 62, 64 | 3,011, 1,427, 1,861 |

The first version spread the segments over the members before their seeks had ended, so adjacent slices were requested at different
times and shared no GET. A profile then showed the end checks among the largest costs: each member decoded all 400 positions four times a
second. The run with 671 GETs exceeds the 400 selected slices, so compaction probably ran during it; the benchmark now disables
compaction. The times follow the machine's load, and the target of 2 s was met in two of the last three runs. Once the segments are spread, members
that read small slices share fewer GETs than one reader does; a long replay of that kind was not measured.

## Crashed members

A closed connection does not prove a crash, since a member also reconnects after silence or a change of route. Its longest retry delay is
250 ms, so the session ends after 500 ms, and the member stops returning events at the same time. Names need not be unique, so a join
under the same name gives an attached member 1 s to send a heartbeat. In the simulator, the pause of a killed member's segments fell
from 10.1 s to under 1 s, and to under 200 ms when it rejoins.

That was wrong for a network break. The member gives up a connection after 4 s of silence, its close arrives when the network heals, and the next SYN
can be a second later. A close now shortens the session only if the member was not silent for a second just before it. A message that announces the
close was the alternative, but a reset can overtake it. A reset followed by a break of over 500 ms still looks like a crash.
