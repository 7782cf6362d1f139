# Draining nodes and changing voters

## Problem

A node could be added by starting it, and replaced at its id. It could not be taken out without a period of reduced
redundancy, since the DRAINING state of a SIGTERM lasts 2 s and moves only containers. The voters were a setting, so a
dead voter had to return at the same id and address.

## Drain

The only new state is a committed set of node ids. While such a node runs, the leader registers it as DRAINING. The rest
existed: the planner moves containers off it, owners roll to extents without it, and repair unlists it from a sealed
extent once enough other nodes hold that. A drain is complete when no container and no extent names the node and all
containers are ready. That is computed from the state for each status request, so there is no progress to store or resume.

| Option | Why not |
| --- | --- |
| Flush to the object store instead of copying | A drain would hang during an outage of the object store. Tiering still shortens one. |
| A flag on the node's disk | A dead or wiped node could not be drained. |
| A tombstone that refuses a removed id | An id could never be reused, and a supervisor would restart the refused process forever. Removal instead needs a stopped node, and a later start is an addition. |

Removal waits until no extent names the node. Recovery treats a LOST replica as "unknown" but an unlisted one as down, so
forgetting a lost node too early would block the recovery that declaring it lost had released.

## Voters

The Raft configuration, with the Raft addresses, is the truth. The leader copies its ids into the view. A request is not
stored: the client repeats it, and each repeat is validated against the current voters and passed to Ratis as a
compare-and-set. Ratis copies the log to an added voter, then commits a joint configuration and the new one.
Each repeat changes [one voter](bugs/joint-election-skips-old-majority.md).

**Recovery was the hard part.** A restarted voter may have forgotten changes too, so neither its disk nor its setting says
whose answers suffice. Answers therefore carry the configuration, and [the rule](voter-recovery.md) applies to that of
the most recent log among them, to both sets if it is joint. A change commits on a majority of the old set, so answers
that suffice for an outdated set include one that reveals the next.

**A hole in the first version**, found by rereading and not by a test: a standby has an empty log. A wiped voter whose
setting listed only itself and a standby saw nothing but empty logs, took that for a first start, and could vote with no
bound. A first start now also needs equal settings.

Nodes send heartbeats to standbys too. Otherwise an added voter that is elected before the view lists it would have heard
from nobody, and would fail over every container.

| What the source of Ratis 3.3 shows | Consequence |
| --- | --- |
| A server that its own configuration omits closes itself at the next election timeout; a removed leader does so at once | It is reopened in the same process, and replayed entries are skipped by index. Halting would have stopped the node's other roles. |
| A leader tells a candidate that is not a voter to shut down | The transport clears that flag. |
| A call's recipient id is not checked | A replacement at a dead voter's address would be counted as both. The transport checks it. |
| A change of only an address counts as no change | Moving an id is a removal and an addition, so two voters are allowed after removing a dead one. |
| Added voters must be a minority of the new set | Refused beforehand, with a message. |

## Checks

Seven node processes in zones of 3, 2 and 2 nodes, with replication factor 5, an object store that failed every request,
and 80,000 events appended in four steps, all read back in order. One run, on a busy shared machine; times include about
0.9 s for the command's JVM.

| Step | Result |
| --- | --- |
| Placement | Every extent had five replicas, at most two in a zone |
| Three voters to five | 1.7 s |
| Drain a node with 7 extents | 1.7 s; draining the other node of its zone was refused |
| Kill a zone with two of five voters, then restart both wiped | Appends continued; repaired unattended |
| Replace two voters, then remove two, the last founding one included | 2.6 s and 2.3 s |
| Kill all; restart with settings that list the founders, two of them absent | The three new voters elected a leader |

`RatisReconfigurationTest` covers changes on real Ratis, and `MembershipIT` replaces the leader under load. The simulator
drains nodes among its other faults, then switches drained nodes that are not voters off before it verifies the streams.

## Limits

- A single voter cannot be joined by others: with an empty disk, its setting would found a second cluster.
- Removing the leader pauses the controller for an election timeout and an election, since [it steps down first](bugs/voter-change-leader-kill.md). Appends do not depend on it.
- A drain copies at the speed of repair, which was not measured with a large backlog.
- The whole-cluster simulator does not change voters. The controller's own simulated tests do, on a model of consensus.

## The resulting rules

### Drain and remove a node

```sh
tierstream cluster drain 4      # returns when node 4 can be stopped
kill PID_OF_NODE_4
tierstream cluster remove 4     # only if it will not return
```

A draining node hands over its containers and gets no new extents. Its untiered extents are copied to other nodes, so
a drain does not need the object store. The node stays drained across restarts, until `cluster drain --cancel 4`.

A drain is refused unless another store, and enough journal nodes and zones for the replication factor, are up. So with
three nodes, add the fourth first. If other nodes fail later, a drained node that still runs takes extents again as far
as a majority needs it, and its drain is shown as incomplete. It never takes containers.

`cluster remove` needs a node that is not running, is not a voter, and is drained or declared lost. A removed node that
is started again joins as a new one; `cluster start` does that to a removed node of a local cluster.

### Change the controller voters

`controller.voters` founds the cluster. After that the voters are those in the controller's log, and the setting says
only which nodes to ask first, and that a node listed in its own setting has the controller role. Such a node is a
**standby** until it is made a voter:

```sh
tierstream node --config node4.properties \
    --set controller.voters=1@a:7400:7401,2@b:7400:7401,3@c:7400:7401,4@d:7400:7401
tierstream cluster change-voters --add 4 --remove 3
```

| Goal | Command |
| --- | --- |
| Grow from three to five | `change-voters --add 4,5` |
| Shrink | `change-voters --remove 4,5`; they keep their other roles, and can be added again |
| Replace a voter, dead or alive, under a new id | `change-voters --add 4 --remove 3` |
| Replace a dead voter at the same id and address | None: start it with an empty disk |
| Replace a dead voter at the same id and a new address | `change-voters --remove 3`, start it, `change-voters --add 3` |
| Try it on a local cluster | `cluster start --nodes 4 --set node.roles=controller,journal,store` makes node 4 a standby |

An added node copies the log before it counts. A change needs a controller leader, and is refused if:

- an added node is not up with the controller role;
- the voters that are up, or the voters that are kept, would not be a majority of the new set;
- it removes a voter that is up and leaves fewer than three;
- the cluster has a single voter.

An outdated setting is safe, also on a removed voter. A node saves the voters that it learns, so update the setting only
for starts with an empty disk, which need one listed node to be running; with the controller role, that must be a
current or former voter. A voter must keep its own entry. Do not restart all of the removed founding voters with empty
disks and their old setting: they would found another cluster.
