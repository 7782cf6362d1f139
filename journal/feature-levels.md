# Rolling upgrades and feature levels

Every release had needed all nodes and Java clients stopped at once. `RecordCodec` is positional, and always wrote the newest version, so raising it broke every record
with an added component, also at its default. Upgrading one node of three halted the other two within 4 s.

## Options

| Option | Cost | Outcome |
| --- | --- | --- |
| Tagged fields, as in protobuf | A second codec beside that of the released formats, and a tag for each field of each append | Not built |
| Pass the cluster's level to every encoder | Logs, checkpoints, manifests, index pages, cuts and tables each need the level, in clients too. A process-wide value would not work in the simulator | Not built |
| The wire version is the feature level | Nothing new could enter any log early. But each connection must be renegotiated at the finalization, and nodes learn of it at different times | Not built |
| **Write each value in the earliest version that holds it** | A second pass over a value that uses a new field | Kept |

With the last, no stored encoder knows the level. What uses no new feature has the previous release's bytes, so it remains to keep features unused until the finalization. The proposer
does that for all commands in one check. Stream settings reach containers through commands, so that covers most features. A container's own new records have no such
guard: their author must test `ClusterView.featureLevel`, and only the rollback in `bin/check-upgrade` would show an omission.

A connection's version then decides only whether ignorable fields are sent. The sender never refuses a message; a receiver that does not know it fails that request.

## Hazards found while building it

- An ignorable field is for the wire. In a stored record, it would raise the stored version before the finalization. `Success` is such a record, in the request history.
- A node's version is in its heartbeats and in the Raft log. The simulator's nodes have a constant one, or the length of a commit's name would change every seed's run.
- A running node no longer halts when most voters refuse its version: with two voters upgraded too far, it was the only correct one.
- While enum ids were optional, a constant that was inserted without one took the id of its neighbour. They are now required.

Until level 5 existed, `bin/check-upgrade` made its second build with a patch, which changed no fixed layout and no container record. It now starts from a build of `8798e18f`,
so its rollback meets whatever the current code stores under its load.
