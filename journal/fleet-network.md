# Bytes and packets on separate machines

## Problem

24 servers passed 2,000,000 telemetry events/s at a p99 of 259 ms, with 40% of their cores idle. A server sent 103 MB/s in 26,800 packets a second, and the
two network stages took five times a bare round trip. Each cluster below was started for one question:

| Cluster | Servers; generators and their cores | Question | Steal on the median server, cores |
| --- | --- | --- | --- |
| 1 | 6, at 500,000 events/s; 4 with 8 | With the traffic that each of 24 has, which costs the latency: bytes, packets, bursts or congestion control? | 0.3 |
| 2 | 24; 16 with 8 | What does the full size add? | 1.6 |
| 3 | 24; 32 with 6 | Do 24 servers pass as much as the same machines in four clusters of six? Which poll delay matters? | 0.4 |
| 4 | 24; 32 with 6 | Is the p99 lower if only the fastest servers own segments? | 1.0 |
| 5 | 6, at 500,000 events/s; 8 with 6 | Does the count of containers now settle, also after the loss of a server? | 0.9 |
| 6 | 24; 32 with 6 | Does the result hold for ten minutes, through the loss of a server? | 0.4 |

## Method

The hosts' other tenants change the p99 by a factor of two within a minute, which hides most changes from a comparison of runs. So a prototype switched every factor
independently each 4 s, by a hash of the wall clock, and a regression over the phases gave each factor's effect on the logarithm of the latency.
The errors below are standard errors that assume independent phases. Slow periods span several, so the true ones are larger.

A separate C program sent only the traffic, with the nodes stopped: requests and results, entries to two successors, pushes and uploads. Beside it, every generator sent every server
an 8-byte probe. "Paced" is the same bytes in writes of 56 KB.

## Every byte and packet

From the sockets' and interfaces' counters in cluster 3, with compact pushes. A packed value has 180 bytes.

| Hop | Bytes for each event | Of those, values | Packets a second on a server, both ways: data; pure acknowledgements |
| --- | --- | --- | --- |
| Request | 239 | 180 | 8,900; 2,600 with the results |
| Result | 2 | | 7,800 |
| Two replicas | 395 | 360 | 3,500; 900 |
| Two tail consumers | 392, and about 500 before | 360 | 3,400; 1,600 |
| Upload | 91 | | Not separated |
| Replay of half as many events, from the bucket through a store | 104 | | Not separated |

Values and chunks are 90% of the 1,223 bytes. Nothing else that could be removed is worth a format:

| Candidate | Saves, of 1,223 | Source |
| --- | --- | --- |
| Requests with differences, as in entries | About 45 | Arithmetic |
| No dictionary in each entry | 19 | 1,471 bytes in 545 entries a second |
| zstd over the values of a push or an entry | 50, for 0.8 µs on each hop | 168 and 167 bytes instead of 180, measured |
| Numbers with a trained width and decimal point | About 150 | An estimate. It changes three codecs. |

## What each factor gains

Each cell is the change of the append median and p99, in percent. A median has an error of 2 or 3, and a p99 the one in the heading.

| Factor | Cluster 1, ±9 | Cluster 2, ±11 | Cluster 3, ±12 | Cluster 4, ±14 | Outcome |
| --- | --- | --- | --- | --- | --- |
| The median phase, in ms | 12.0, 24.5 | 30.5, 184 | 20.1, 50 | 23.2, 111 | |
| Rounds of 4 ms instead of 8 | -5, +28 | | | | |
| Rounds of 5.5 ms | | | +18, +13 | | |
| **Rounds of 11 ms** | | -1, +1 | | -7, -20 | Kept, while the round trip is long |
| **Pushes further apart with many readers**, up to 10 ms | | -5, +6 | | | Kept; the tail's median rose by 6% |
| Pushes up to 25 ms apart | | | | +2, -19 | The tail's median rose by 24% |
| **Compact pushes** | +3, +1 | +1, +2 | | | Kept between hosts for its bytes: about a tenth of what a server sends |
| Entries 1 ms apart instead of 2 | -4, +12 | | | | |
| Entries 3.5 ms apart | | 0, -3 | | +6, +8 | |
| No poll delays | -10, +1 | -7, -22 | -2, 0 | | The gain did not repeat |
| CUBIC instead of BBR | 0, -6 | 0, -11 | +1, -6 | | Within the error each time |
| Uploads paced at 16 MB/s | -2, -14 | 0, +4 | | | |
| A least window of 1 MiB, and 64 requests | -2, -9 | 0, +6 | -1, -19 | | |
| The rounds of a process start together | | -4, -13 | 0, +5 | | |
| No replay | -2, -7 | | | | |
| Only the 17 fastest servers own segments | | | | +9, +47 | |
| Only the 12 fastest | | | | +8, +5 | |

**Packets cost the latency, and bytes hardly any.** In cluster 3, rounds of 5.5 ms saved 1.2 ms of waiting and still raised the median by 3.6, because both network stages grew by 29 to 46%.
A round may therefore reach 80% of the writer's mean round trip, up to `maxBatchDelay`, whose default rose from 8 to 12 ms. Below a round trip of 10 ms, the limit is still 8.

The last two rows alternated with all 24 every 24 s, and ranked the stores by their commit times. The ranking had changed by the next minute, and the generators' steal decided the p99.

## Fewer packets by another topology

The traffic program's probes; each cell has the median and p99 in ms, of each 8 s trial.

| Traffic | A server's packets a second, out | Cluster 1 | Cluster 2 | Cluster 3 |
| --- | --- | --- | --- | --- |
| None | 130 | 1.7, 3.8; 1.8, 5.0 | 2.7, 19 | |
| Paced | 2,700 | 1.3, 6.0; 1.3, 6.1 | 3.1, 80 | 2.1, 27; 2.0, 12 |
| As tierstream sends it, in rounds of 8 ms | 11,700 | 1.7, 7.7; 1.7, 12 | 7.3, 271 | 3.2, 36; 3.3, 48 |
| The same packets with 28% fewer bytes, or in cluster 2 half | 11,600 | 1.6, 9.2; 1.5, 7.7 | 5.6, 145 | |
| Four writers share each request | 5,600 | 1.4, 7.5; 1.1, 6.0 | 4.0, 121 | |
| Each writer sends to one server, which regroups | 11,200 | | | 3.2, 29; 3.3, 62 |

- **Regrouping** leaves a server as many packets, since 24 of them exchange requests instead of 64 writers. An append then takes round trips of 3.2 and 4.8 ms instead of one of 3.5. It was not built in the product.
- **Shared requests** are the client's default. The benchmark's 64 writers stand for 64 gateways and do not share, and that was not changed. Fewer, larger gateways are the remedy that a user has.

In cluster 3, the network alone, under our packets, had a p99 of 36 to 48 ms for one round trip. An append needs two, and had 57.

## More stores on a slower network

In cluster 1, the controller packed 500,000 events/s on three of six servers, whose commits then took just under its limit of 7 ms. Those phases had a p99 of 19 to 105 ms, and 17 to 41 with
four or more. The count changed ten times in five minutes. A mean of 7 ms leaves nothing of 20 once a writer's round takes 8.

The count now also keeps load times delay under 640 KiB for each store. That gives three stores for 400,000 events/s at the 3 ms of one machine, and five for 500,000 at 4.5 ms.
In cluster 5, the count stayed between four and six, and changed four times in two minutes. Its p99 was 78 ms, beside a bare round trip of 12 and 42, so the rule's gain in latency is not measured.
The server that was killed there had just lost its segments.

## Wrong guesses

- **That a server's tunnel saturates near 117 MB/s.** Seven servers of cluster 2 sent 116 to 117 MB/s, but they also received the same requests, to within 1%. That is the balancer's
  equal share for a full weight. Servers of cluster 3 sent up to 328 MB/s. Balancing by bytes was therefore not built.
- **That the headers were most of the bytes**, and that removing them would lower the latency.
- **That poll delays cost a fifth of the p99**, which one cluster showed at twice its error.

## Scaling

Cluster 3, with `bench fleet` and no machine left out. The overloaded runs measured 24 s after 36 s on new nodes, and dropped what they could not send. None had a violation.

| Servers | Offered/s | Acknowledged/s |
| --- | --- | --- |
| Four clusters of 6 at the same time, each with a quarter of the generators and emulators | 2,250,000 each | 2,001,000; 1,156,000; 1,303,000; 1,411,000 |
| The same 24 | 9,000,000 | 6,654,000 |
| The same 24, warm, 26 s after 24 | 6,000,000 | 6,068,000, with a median of 155 ms and a p99 of 5.6 s |

24 servers passed 113% of the sum of the four, and 83% of four times the best. The best had no steal on any server, and each of the others had one that lost 1.2 to 3.3 cores.
The small ones ran together so that the hosts were equally busy; one by itself may pass more. Their replays also kept up with the offered rate, 4,480,000 events/s together against 3,300,000, which favours the 24.

## Ten minutes

[`docs/fleet.md`](../docs/fleet.md) has the run of `52f49cf6` on cluster 6, and [where-time-goes.md](where-time-goes.md#24-servers-for-ten-minutes) its stages. It was the second attempt on those machines.
The first lacked a short `controller.retention-grace-period`, so nothing was deleted, the emulators were full after 276 s, and writers were throttled to a stop. It has no verified result.
Its kill, at 262 s, delayed appends for up to 573 ms.

The bare round trips are from before the first attempt, 14 minutes before the second. Three more trials after it were discarded, because the machines did not start them together.
The longer rounds were measured as a fixed 11 ms; the rule that chooses them was not timed against its parent.
