# Bytes and packets on separate machines

## The first question

A server sends 103 MB/s in 26,800 packets a second, and its two network stages take five times a bare round trip. Which costs the latency: bytes, packets,
bursts, or TCP's congestion control? Six servers at 500,000 events/s with 64 writers have the same traffic as each of 24 at 2,000,000, so they can answer it.

## The second question

Six servers ran at a p99 of 30 ms, and 24 at 259 with the same traffic for each. What does the full size add, and do the same factors matter there?

## The third question

Do 24 servers acknowledge as much as the same machines do as four clusters of six, and four times what six do alone? And which of the poll delays costs the latency?

## The fourth question

A loaded server gets 8,000 requests a second whatever its share, and passes 250,000 events/s. Is the p99 lower if only the 17 or 12 fastest of 24 servers own segments?
