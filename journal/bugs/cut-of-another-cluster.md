# A cut of another cluster skipped events

**Found by** a model tester of unresolved leads. A cut saved after 300 events was used in a new cluster whose stream had the same name. `read --cut`
printed 700 of 1,000 events and exited 0, and `group reset --cut` skipped the same 300.

**Cause.** Every cluster numbers streams and segments from 1, and `CutVerifier` compared only the stream id. The text had no checksum either, so an
altered character could name another offset.

**Fix.** `StreamInfo.nonce` is a random number of the stream, which containers and manifests store, so a restore keeps it. A cut carries it, in the
gzipped and checksummed `cut2-` text.

- The cluster id was rejected as the identity: a restore changes it, and a copied cluster keeps it while it reuses stream ids.
- The nonce is a new component of `AddStream`. Deriving it on replay would have left voters that load an old snapshot with another value.
- A stream of an earlier release gets a negative nonce from its creation token, which every voter has. It also accepts `cut1-` text, which a
  stream with a positive nonce refuses, since that text is older than the stream.

**What remains.** `cut1-` text holds nothing that names its cluster, so a stream of an earlier release cannot tell its own from a foreign one. The same
holds for such a stream after a restore, if its manifest has no nonce. Each cut that a reader saves afterwards on the original cluster has one.

**Tests.** `SavedCutTest.anotherClusterRefusesTheCutsOfAReaderAndAGroup`, `newStreamRefusesTheCutOfAnEarlierRelease` and
`alteredTextNeverNamesOtherPositions`; `FormatSampleTest.storedStreamAcceptsItsNewCutsAndRefusesThoseOfOtherClusters`.

**Cost.** Format version 3: up to 10 bytes for each stream record, and the `cut2-` text, which earlier releases cannot read. `GroupDescription` has a new component.
