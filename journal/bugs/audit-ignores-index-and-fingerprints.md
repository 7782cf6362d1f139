# A restore and status ignored some missing objects

**Found by** a model tester, who removed or truncated each object of a bucket in turn.

| Object | Wrong outcome | Fix |
| --- | --- | --- |
| Fingerprints | The restore succeeded and status was healthy, but resends waited. By the code, they are stored twice if a writer's last object is missing, even once it is back. | The audit checks them. A restore does so before it adds a stream, since writer entries are derived only once. |
| An index pack | Status stayed healthy: the audit's own page cache reported no failure. It also read only the pages with slices. | The audit reads every page, and reports a damaged one itself. |
| The manifests of the last containers | The restore succeeded without their events, if the container after the last manifest had no objects. | The restore lists the objects of every container. The first fix searched only up to the last fence chain, which a copy can lack too. |
| An index page that lists fingerprints, or a corrupt fingerprint page | Resends were stored twice, even once the object was back. | The check before the first stream fails on both. |
| A chunk's footer | By the code, the audit accepted the chunk, which SQL cannot read. | A restore reads each chunk's last four bytes. |

**Options.** Listing missing fingerprints with the chunks, at the end, was rejected: the repeat would succeed, and resends still be stored twice. One byte under the key lets a restore continue
without an object that is lost for good. The daily check reads no footer, since that would keep every chunk in a storage class for frequent access.

A pack is declared lost by a second object, `KEY.lost`, since a placeholder would overwrite its intact pages.

**A container without any object.** A copy can lack every object of a container, and then equals the bucket of a cluster whose container never reached it, which a restore must accept.
A stream that was wholly there went unreported. Each manifest now has the cluster's container count, and the restore names the containers without a manifest and exits with 1.
Manifests of formats 1 to 3 have no count. A stream with only some segments there gets a time before their events (`FrontierSearch.computeCompleteTime`).

**Tests.** `BucketAuditTest`, which also finds no false alarm beside compaction, truncation and deletion. The simulated bucket now fails a read past the end as `S3ObjectStore` does.

**Cost.** In a restore, one more GET for each chunk, two HEAD requests for each fingerprint object, two GETs for each stream in it, and at most one listing for each 1,000 objects. A pass reads about twice as many index entries. Not measured on a large history.

The new requests shifted the timing of `RestoredStateTest.listsTheStreamsOfAManifestInPagesOfLimitedSize`, whose journal is nearly full. That showed a fault: the last steps of a restore
were refused for lack of space, although they log nothing. They no longer are.
