# The HTTP listener repeated a scale after its client had left

**Found by** a model developer, by reading, while fixing [late-scale-undoes-split](late-scale-undoes-split.md).

**Cause.** The listener checked for its client only after the lookup, and then repeated the scale until its own timeout. A scale names no version, so it could undo a later one.

**Fix.** No attempt starts once the connection has closed or the node has paused. The leader [refuses an attempt](abandoned-http-scale-undoes-split.md) that is already on its way if it would undo a later scale.

**Test.** `AbandonedHttpRequestTest.repeatsNoScaleAfterItsClientHasLeft`.

**Cost.** After a pause of its node, a client that still waits gets 503.
