# A record's first new component made it unreadable for the previous release

**Found by** a lookup from the previous release's client, while fixing [latest-returns-overwritten-event](latest-returns-overwritten-event.md). In both directions, the connection closed with a malformed message. No release had the bug in effect.

**Cause.** The version marker precedes the first record of a value that has a `@Since` component. A record whose only such components are newer than the value's version got it too, where the previous release expects none.
All tests had the new code on both sides.

**Fix.** A record gets the marker only if one of its `@Since` components exists in the value's version. Values of version 4 keep their bytes.

**Test.** `VersionMarkerTest`.
**Cost.** None.
