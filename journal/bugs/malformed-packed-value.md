# A packed value that does not decode is acknowledged

**Not changed.** A model reviewer asked whether every read path returns the same bytes for it, since [containers check only its header](../append-pipeline.md#values-stay-packed).

**Result.** `MalformedFrameTest` replaces up to three bytes in each of thousands of template and zstd frames. These agree on all of them:

- the decoder of tail readers, also into arrays with earlier content;
- the unpacking of records, which containers use for lookups and for readers without dictionaries;
- chunks stored as rows, where LWJGL's build of zstd compresses the transcoded templates, and as columns;
- LWJGL's decoder, in place of that of zstd-jni.

`DictionaryTest` compares a container's tail, its recovered log and its chunk.

**Limit.** The test samples frames, and proves nothing about a zstd-jni that an application substitutes. Only a defective writer sends such a frame.
