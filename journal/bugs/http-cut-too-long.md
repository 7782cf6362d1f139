# HTTP returned cuts that it could not accept

**Found by** a model tester of readers, and as `http-cut-length` by a model tester of the listeners. With 2,000 segments, a read sent a cut of
157,201 characters. Passing it as `from` gave 400, because a request line has at most 128 KiB.

**Cause.** A cut grows with the layout, and a read took it only in the query. `PUT /groups/NAME` had the same fault at its body limit of 1 MiB.

**Fix.** `POST /v1/streams/NAME/read` takes the cut line as its body, and both bodies may have 16 MiB, which holds the largest layout. The `cut2-`
text is compressed, so the GET of existing clients works for more segments. Compression alone would only have moved the limit: the test's random
boundaries still give over 1 MiB.

**Test.** `SavedCutTest.httpAcceptsItsOwnCutBeyondTheLimitsOfARequestLineAndOtherBodies`.

**Cost.** One more route. A follower with `cuts` compresses its cut up to once a second.
