# A second address, reloaded certificates and node metrics

## Outside clients

A client learns the nodes' addresses from the view, and pods' names do not resolve outside Kubernetes.

| Option | Outcome |
| --- | --- |
| A second listener for each protocol, as Kafka has | Not built. Three more ports, and every message with an address would need rewriting by listener |
| Outside clients connect through a forwarder | Exists for faults, but doubles the bytes, and takes 2 s to be chosen |
| The view has a second host, and the client's transport translates | **Kept.** Routing and redirects keep using internal addresses. Kafka cannot tell which name a client used, so it always gets the external one |

## Certificates

A renewal changes two files, so a poll can see a new certificate with the old key. Netty accepts that pair, and fails each handshake. The node therefore completes a handshake with itself
for each of its names, which also catches a wrong CA, host or validity. The first version let Netty's checked exception escape, which ended the polling silently; the test found that.

## Metrics by stream

A container sums a request's events and adds them to a node-wide counter once, so the append path pays two map lookups for each request. That cost was not measured.
Reporting the 500 busiest streams would need a counter for every stream, and series that come and go. The first 500 are kept instead, and idle ones make room.
