# A salvage reverted an update and a deletion that were confirmed after the declared loss

**Found by** a model tester of the store, in the fix of [salvage-misses-later-streams](salvage-misses-later-streams.md).

**Symptom.** After `declare-lost`, and before the containers had recovered, a client removed the retention of one stream and deleted another. Both requests succeeded.
Then the old retention returned and expired 100 new events, and the deleted name was listed again.

**Cause.** The controller accepted changes before it had listed the containers. The listing then adopted the lost log's greater `configVersion`,
and added the stream that the lost log had created under the deleted name.

**Fix.**

- Until the first listing ends, updates, truncations, retention and the lookups that precede a change get `UNAVAILABLE`.
- Every stream then skips 2^40 config versions, as does one that is added later. An update thus supersedes the settings in a container that is listed later.
- The deletion of an id that only the lost log knew waits for the first listing, and excludes the id from later ones.
- The controller records the names that are deleted after the loss, and no listing adds an older stream of such a name.

**Tests.** `RollbackTest.lookupForAChangeWaitsForTheFirstListing`; in `MetadataStateTest`, `changesWaitForTheFirstListing` and those that begin with `laterListing`.

**Cost.** After a declared loss, a container that never recovers also blocks changes and retention of all streams, and flushes.
The deleted names are a snapshot field in format 3. Beyond 10,000 of them, a container that returns only then adds no stream.
