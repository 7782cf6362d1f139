# Where rights are checked

## Problem

Three listeners, and messages that name streams in four ways: by name, by stream id, by segment id, and by object key.
The append path had to stay free of per-event cost, and message types were being added at the same time.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where to check | A decorator of `ServiceRegistry` with a table by message type | Checks in each service: a forgotten one fails open |
| Edge listeners | They send the client's token on their in-process connections | Passing a principal object: a second path into the guard |
| Tokens | A replicated table of hashes, copied to each node's memory | Signed tokens: revocation needs the table anyway. The cluster view: every client receives it |
| A token newer than a node's table | The id is the table version, so the node answers with a retryable error | Waiting for all nodes on creation: one dead node would block it |
| Slices | An HMAC appended to the object key, on the way out | The stream id in the key: shared chunks hold many streams |
| Writer ids and groups | A namespace for each principal | An owner field: the first user of a name could block all others |
| Quota | Each container paces; the controller divides the rate with its load polls | A fixed share for each segment: skewed keys would get a fraction of the quota |

## Revocation

A node that was cut off from the voters accepted a revoked token for as long as that lasted, after `token revoke` had succeeded. Such a node
cannot tell the partition from a controller without quorum, during which it must keep serving.

| Option | Outcome |
| --- | --- |
| A lease from the controller | Stops appends and reads without a quorum. Rejected without building it |
| Wait for every node | Needs no clock, but one dead node blocks every revocation, and an isolated one serves the bucket without end. Rejected without building it |
| The table version in journal messages | Fences appends, but not reads of tiered slices. Rejected without building it |
| A lease from any other node, whose answer carries its table | Chosen. Once all nodes but one have the table, that one has it too or loses its lease |

Requiring two peers would excuse two silent nodes, but two nodes are a journal majority and must keep serving. The cost is that a lone survivor refuses
even `cluster status`, and with `journal.replication-factor=1` and several voters also the appends that it could commit.

A token that revokes itself lost its connection before the answer, now that the answer follows the closing. The guard keeps that one
connection for its pending responses.

A restored cluster accepted token 0 again, since its hash is in the security directory and its revocation was only in the lost controller.
Storing the whole table in the bucket would make every revocation wait for the object store. Demanding a new token 0 for every restore would add
a step to recoveries that need none. One marker object, written only for token 0, did neither.
[Tokens from a verified log](tokens-from-verified-log.md) later replaced the marker and the nodes' files.

## Wrong guesses

- The first signature covered the whole `Slice`. Key-range reads fetch parts of a slice, so it covers the byte range instead.
- The first guard assumed that a segment missing from memory does not exist. Sealed segments move to the index, so the check
  also runs on output, and loads the segment when needed. Holding the input instead would have made tail reads wait for S3.
- Dropping the entries of a writer's superseded sessions looked safe, and is not: a successor that inherits no entry would
  store the old session's resent events again. They are replaced by one entry of the new session that covers their keys.
- `FindLineageMark` is answered from the bucket by any container, so "an unknown id reveals nothing" did not hold for it.
- Netty's TLS handler keeps the buffers that it reads, so a TLS socket cannot read straight into frame buffers. Its engine
  [can decrypt into them](tls-at-full-rate.md).

## The resulting rules

### Revocation

When `token revoke` succeeds, no node accepts the token, on a new or an open connection.

Each node asks the voters for a newer table every 100 ms, and all other nodes every second. An answer gives it a lease of 5 s. Without a
lease it refuses every client with the retryable `UNAVAILABLE`, even for `cluster status`. A node that reaches a majority of three or five
journal replicas always has a lease, whether or not the controller runs. A restarted node has no table until the leader
answers. A cluster with a single voter uses no leases.

| Nodes that the controller leader cannot reach | `token revoke` |
| --- | --- |
| None | Succeeds once every node has the new table |
| One | Succeeds 6 s later, when that node has the table or no lease |
| Several, all stores, or any with a single voter | Times out and names them. The other nodes refuse the token. Start those nodes, or stop them and run `cluster declare-lost`; then repeat it |

Each revocation also waits for its record in the bucket.

### Enforcement

One guard stands between each client connection and the service behind it. `AccessRules` gives the right for each message
type, and a type without a rule is refused. Listeners for other protocols call the same services as the client's token.

- The journal, the token table and the controller's internal messages are only for nodes. The Raft port completes no TLS
  handshake without a node certificate.
- A segment id is resolved to its stream before an append, and before anything of the segment is sent.
- A container signs each slice that it names with an HMAC over the object key, byte range and stream. The history service
  serves only signed ranges, and only to a token that may read that stream.

`AccessMatrixTest` sends every message type to every service with no TLS and with missing, wrong, revoked and
under-privileged tokens. `AccessRulesTest` fails for a message type that is not classified. `KafkaAccessTest` does the same
for the requests of the Kafka port, and `HttpIT` for every route of the HTTP port.
