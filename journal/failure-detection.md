# Failure detection

## Problem

A killed store must be failed over within 500 ms, and a paused one, or one that also leads the controller, within 1.5 s,
recovery included. A false suspicion costs only a move, but a series of them keeps a small machine busy with recoveries.

## Design

- Every node sends a heartbeat to **every** voter each 50 ms. A new leader already knows who is silent, so detection and
  election overlap instead of adding up.
- A node is alive while it has an open connection that was heard within 550 ms. A close acts at once.
- A voter measures silence on a clock that advances by at most 75 ms per tick of its own loop. After its own pause it
  suspects nobody.
- A state change and the container moves that follow from it are one command, conditional on the view version.
- With no live store, ownership stays as it is: the suspected owner may still be running.

**Incarnations are random, so they have no order.** A list of retired incarnations looked sufficient and is not: the
delayed first heartbeat of a process that never registered would retire the live one for good. Instead, the registered
incarnation is kept while it is alive, and any live one replaces it otherwise. A delayed heartbeat wins at most until it
falls silent. Two addresses that both stay alive under one id are a duplicate, and the unregistered one is refused.

**A silent connection is replaced before it is closed.** After a partition, TCP's retransmission backoff can hold
heartbeats for much longer than the partition's remainder, so a node reconnects after 2 s without an acknowledgement. If
it closed the old connection first, a leader that was only paused would wake up to a close from every node.

## Overload and partitions

**A fixed upper limit made an overloaded node flap.** Each pause beyond 550 ms moved its containers, and they returned 3 s later.
The timeout is now multiplied by a decaying count of recent pauses. In simulated time, 20 pauses of 700 ms cause 2 verdicts
(`MembershipTest`). The first two cannot be told from a failure. Plain CPU saturation did not reproduce the false verdicts: with
three nodes, the emulator and a generator at 40,000 events/s on two shared cores, neither the old nor the new code had one in 30 s.

**The controller moved containers to where they could not recover.** With two voters cut off from three other nodes, it took every
container to its own side. Now a container stays while its owner and a majority of its replicas are silent. Two details mattered:

- Silence is two missed heartbeats here, not the verdict, because the nodes behind one partition time out at different moments.
- One seed of `VoterPartitionTest` still stalled. The old leader, on the minority's side, had proposed that the majority was down,
  and the simulated consensus let the next leader commit that. A leader that hears no majority of the voters now proposes no such thing.

With five replicas, a container on the voters' side still waits: it has no journal majority, and the other side cannot be given it.

## Measurements

Three node processes without client load, on a 32-core machine that other jobs kept at a load average of 30 to 60. The time
is from starting `kill` until a survivor serves a view with the victim DOWN; it excludes container recovery.

| Victim | Signal | Milliseconds, every run |
| --- | --- | --- |
| Follower | KILL | 87, 76, 82, 77, 76 |
| Leader | KILL | 1117, 828, 741, 761, 735 |
| Follower | STOP | 601, 545, 540, 516, 534, 511, 526, 512, 536, 519 |
| Leader | STOP, before the lock fix below | 594, 744, **2387**, 566, 1170 |
| Leader | STOP | 687, 521, 815, 561, 664, 725, 675, 749, 617, 533 |

A Ratis follower sleeps for a whole election timeout and only then looks at its last contact, so with 300-500 ms the logs
show candidacies up to 772 ms after it. A split vote adds another timeout.

## What went wrong

- **A woken ex-leader held the Raft server's lock for 5 s.** Its step-down waits, under that lock, for the log appenders,
  and an appender that has just been told of a higher term needs the lock. The voter could not vote in the next election.
  The transport now reports the higher term itself.
- **Replay starved heartbeats.** A wiped voter with 100,000 streams was marked UP once its log was copied, and was then
  suspected twice while its loop applied the entries. Replay now yields every 5 ms, and a voter registers only after it.
  That also makes UP the signal for the next step of a rolling restart.
- **Warm-up on two cores.** With three nodes, the emulator and a generator at 10,000 events/s pinned to two shared cores,
  one of three starts had a false suspicion 1.6 s after the first election. A node now gets three times the timeout in its
  first 3 s. Three further starts had none, under less outside load (average 50 instead of 75), so this is weak evidence.

## Ratis defaults that had to change

| Setting | Default | Effect of the default | Now |
| --- | --- | --- | --- |
| `close.threshold` | 60 s | A voter that was paused for longer shuts itself down | Never; checked with a pause of 63 s |
| `leader.step-down.wait-time` | 10 s | A leader that lost its majority does not stand for 10 s. It is also the pause after which a leader steps down. | 300 ms; never for a single voter |
| `log.purge.upto.snapshot.index` | false | A voter that is down prevents every purge | true |
| `log.log-metadata.enabled` | true | Commits are recorded as further log entries | false |
| `log.corruption.policy` | exception | A torn tail prevents a start | Truncate; see [voter recovery](voter-recovery.md) |
