# Evolvable formats and the cluster version

## Problem

Every upgrade so far needed a stop of the whole cluster. Messages were MessagePack tuples, whose decoder rejects any
other length, and the handshake required equal versions. A new leader also wrote its new rows at once, which an older follower
would store, and then fail on when it was elected.

## Encoding

| Option | Cost | Result |
| --- | --- | --- |
| MessagePack maps | A key per field, in every message and row | Not built |
| Protocol Buffers | A tag per field, a second set of types, and a conversion of all stored data | Not built |
| One codec per version | Every struct twice, for as long as a version is supported | Not built |
| msgp's variable tuples | The same bytes, and one decrement and branch per decoded field | Chosen |

Encoding and decoding a packet of 8 requests, 8 responses and one replication message, in 150 alternating runs on one core of a
busy machine:

| Codec | Bytes | Allocations | Fastest | Median | Slowest |
| --- | --- | --- | --- | --- | --- |
| Tuples | 812 | 16 | 1.73 µs | 3.32 µs | 6.55 µs |
| Variable tuples | 812 | 16 | 1.92 µs | 3.38 µs | 5.14 µs |

That is at most 25 ns per forwarded call, where a response costs over 100 µs of CPU. The cluster version adds one byte to each
packet. Neither was measured end to end.

The decoder leaves a missing field unchanged, and does not zero it. Packets are reused, so `Packet.Reset` now builds a new value
from the old slices, and cannot omit a later field.

## Where the gate lives

Skipping a field is not always safe. An old leader that ignores the condition of a cancel gives a wrong result, and one that rewrites
a row drops the fields that it does not know. Such formats must wait until no old build remains.

| Option | Why not |
| --- | --- |
| A version per connection | Packets cross gateways and relays, so the sender has no handshake with the reader. A log entry outlives its connection, and any spare may later read it. |
| A "must understand" flag per field | It refuses correctly, but a refused log entry stops the shard. The writer would still need to know when to begin. |
| A row in each shard's log | It orders the change within a shard. But witnesses, spares and forwarding nodes have no such log, and a message between shards has two. |
| A key in the cluster file | Nothing checks it against the builds that run, and an old copy of the file lowers it. |
| Raising it automatically | The last restart would end the possibility of a rollback, before the release has been seen under load. |

The version is therefore a number per node that only rises. An operator's command surveys all nodes, and raises it at one of them.
Every packet carries the sender's number, and the receiver saves it before handling the packet. Data can reach a disk only in a
packet or from the node itself, so no disk holds a format above its saved version. That needs no consensus, timer or new message.

The save blocks the event loop for one atomic file write, once per upgrade. A background write would have to queue packets, or drop
them and wait for retransmissions.

## Cases that shaped it

- **An empty disk.** The first design started such a node at its build's lowest version. A wiped node with a build for versions 5 and 6
  would then have raised a cluster at version 4. It now has no version until a packet tells it one. Only a node whose shard serves
  without having heard of any version chooses one: the highest if its directory was empty, and otherwise the lowest.
- **A rollback during the command.** A node can report the new build, and be restarted on the old one before it saves the version. A
  prepare phase would close that interval, but not the case of an old build on a wiped disk. The handshake and the check on each packet
  cover both: the node is treated as down, and logs why. So there is one phase.
- **A damaged version file** is logged and learned again, like a damaged identity file. An old build on such a directory is isolated
  by the handshake.
- **Nothing is written at start-up**, so a node that was started alone on a new build can still return to the old one.

## Evidence

`tests/upgradetest` builds a next release from the current tree with `go build -overlay`. It has a further version, a further field
in 16 messages, log records and rows, and a new kind of row that each grant writes once the gate is open. A build tag was rejected,
because it would have put hooks into the product and needed second copies of the generated codecs.

Six processes in two sites, under 200 orders a second, pass through mixed sites, a rollback, a wiped node, two refused finalizations,
an accepted one, and a refused start of the old build. The first run had 21,502 calls, no violation, and a longest wait of 412 ms.
Built without the gate, the same release made two of a site's three nodes exit with `prefix="~" is unknown` on the old build.

A format 1 fixture with 42 shards in one site, two sold-out pools and 13 pending hand-offs (480 KB) opens whole. With the loading of
hand-offs disabled, its test reports an oversell.
