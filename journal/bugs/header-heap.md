# Events with a million headers exhausted the heap of a node

**Found by** a model tester of limits. Three events of 8 MB and 60 HTTP followers ended the node.

**Cause.** A decoded header takes about 100 bytes, and pushed events were charged by their encoded size.

**Fix.** Both decoders charge headers through `HeaderLists`. A charge comes only after the decoding, so a list of more than 64 headers also stays
encoded. A limit on their number would not cover stored events.

**Tests.** `ReplayTest.chargesDecodedHeadersAndKeepsALongListEncoded`.

**Cost.** Such a list is immutable, and creates a new `Header` at each access.
