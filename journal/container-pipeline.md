# The container's pipeline

## Problem

A container must accept appends while earlier entries are uncommitted, reveal nothing that is uncommitted, and recover in a time
that does not depend on the untiered backlog. The server's cost for each event is the critical number.

## Decisions

These are design arguments. The figures that they led to are in `baseline.md`.

- **Apply at once, reveal after the commit.** The alternative keeps a committed and a pending copy of the state, since
  deduplication and seals must see uncommitted changes. Nothing is ever rolled back, because a log that fails means a new owner.
  The price is one rule for readers: a seal or a slice is visible only when the entry that holds it has committed.
- **One copy, into a slab.** Referring to request buffers from the log entry would avoid the copy, but a request is often one
  event, so it would add a buffer component for each event and pin every receive buffer until tiering. Entries are consecutive
  slices of a 1 MiB slab, so their unknown size costs no allocation.
- **The log's blocks are the tail's wire format.** A reader of all segments gets a slice of the entry, with no copy.
- **One read path.** A reader's connection is a cursor in the log. Tail and catch-up differ only in whether an entry is cached.
  Each segment indexes its entries once per MiB of log, which lets the cursor skip. A reader of one busy segment among many
  still reads the whole window from the journal; an index by byte range would need the replicas to understand entries.
- **Connections are bound to containers.** No request crosses a thread, and backpressure is a paused socket. The cost is one
  connection and one request stream for each container instead of each node. Handing requests between threads gained nothing (`transport.md`).
- **Full checkpoints, paid for by log growth.** One is written after 8 MiB or eight times its own size, so checkpoints are at most
  an eighth of the log whatever the number of segments. They list every slice, so they grow with history.
- **Lineage lives in the containers.** A sealed segment names its successors, and segment ids order overlapping segments. Writers
  and readers therefore need neither layout deltas nor parent lists, and the controller keeps no history.

## Wrong guesses

- *A flush can be one idempotent request.* Each repeat closed the newest window and moved its own target, so under load, with
  uploads slower than the request timeout, it could never finish. It is now two requests, and the second names a log index.
- *Bytes measure the work of a replay.* An ownership check is a 13-byte entry, so 8 MiB could have been 600,000 entries. Each entry
  now counts 128 bytes more.
- *A new owner can forget the size of the last checkpoint.* It then wrote a new one after every recovery of a large container,
  during the failover. `RecoveryTest` noticed.
