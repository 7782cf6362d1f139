# The console omitted events without a notice, and showed text like null or binary content

**Found by** a model tester of the console.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A search for a key in several partitions showed about a third of its events | The pager took the first events of one key for its earliest | A key is paged like any other selection |
| After a truncation, Next continued the numbering | A read from a time starts at the first retained event | After each later page, the console compares the stream's start time with its cursor, says what has expired, and counts from 1 |
| The texts `(null)` and `(base64) ...` looked like null and binary content | The labels were text | They are styled elements |

The same change resets the scroll position at each page, keeps the keyboard's focus, shows exact counts, distinct and decoded boundary labels, event times in a search by them, and each event in one line.

**Not done.** The API takes keys only as UTF-8 text, so a binary key still cannot be searched for; an empty result now says so. Filtering in the browser would download the whole stream.

**Cost.** A key with over 400 events needs two or more reads for a page instead of one, and each page after the first needs the stream's description.

**Tests.** In `usage.test.js`: "pages through one key that is in several partitions", "says that events have expired between two pages", "tells null and binary content from text, and shows each event in one line",
and "labels boundaries that have a long common prefix or are not ASCII".
