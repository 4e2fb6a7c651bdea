# Peer transport: who makes the system call, and what TLS costs

## Problem

A grant costs several peer messages, and a production node has one core and up to 1,000 peers. The cost
of a message is system calls and goroutine wake-ups, not bytes. The event loop must never block in `Send`.

## Options

`BenchmarkPingPong`, 200-byte payloads, one message in flight, both ends in one process on loopback.
Three alternating runs on a shared 32-core AMD EPYC virtual machine. CPU covers both ends.

| Write path | GOMAXPROCS | Time per message | CPU per message |
| --- | --- | --- | --- |
| Hand-off to a writer goroutine | 1 | 10.2, 10.3, 10.2 µs | 10.3, 10.3, 10.2 µs |
| Non-blocking write in `Send` | 1 | 9.5, 9.9, 10.3 µs | 9.5, 10.0, 10.3 µs |
| Hand-off to a writer goroutine | 4 | 28.8, 28.1, 31.3 µs | 40.8, 39.4, 45.2 µs |
| Non-blocking write in `Send` | 4 | 10.0, 8.6, 10.1 µs | 10.1, 8.7, 10.1 µs |

The hand-off variant is `socket.go` without the `raw.Write` call, so that every write goes to the drain
goroutine. It starts a goroutine per message; a resident writer behind a channel was not measured.

I expected the hand-off to matter most on one core. It is free there, and costs four times the CPU with
idle cores, presumably because it wakes a second thread. The benchmark flatters the direct write at 4
threads, since the whole exchange can stay on one of them; two processes always pay one wake-up.

## Choice

`Send` writes on the caller's goroutine. What the kernel does not accept goes to a queue, bounded at
8 MiB, and a goroutine that lives until the queue is empty. The price is that the system call and the
encryption run on the event loop, and that messages are batched only when the socket is full, so the
engine must coalesce per peer.

The queue is a `net.Conn` *below* TLS. `crypto/tls` cannot resume a partial write, so a queue above it
would have lost the fast path in exactly the secured clusters. With all buffers from one pool, an idle
connection keeps one goroutine and a 4 KiB read buffer, and a plaintext message allocates nothing.

Both directions share one connection, so that TCP's acknowledgements ride on the responses.

## TLS

| GOMAXPROCS=1, CPU of both ends | Plaintext | TLS 1.3 |
| --- | --- | --- |
| 200 bytes | 9.5, 10.0, 10.3 µs | 11.6, 10.8, 10.8 µs |
| 4,000 bytes | 11.1, 11.2, 11.6 µs | 16.2, 15.0, 15.1 µs |
| 64,000 bytes | 27, 21, 26 µs | 73, 51, 88 µs |
| New connection | 0.28, 0.28, 0.21 ms | 1.9, 2.0, 1.8 ms |
| Memory per end | 11 KB | 18 KB |

TLS adds about 1 µs to a small message and about 1 ns per byte. The handshake is what can hurt: 1,000
peers cost each end about a second of CPU. That is why dialling is lazy, connections are kept, and a
silent connection is not closed at once (see [link-failures.md](link-failures.md)).

## Coalescing between sites

On [200 machines](record-on-sale.md#separate-machines), most packets between sites carry one small message. Such a connection can write only once per 16th of its round trip,
and the frames of one read share an iteration of the receiver's loop. A frame after a pause leaves at once. Three alternating runs of `record-burst-15` at 19,500 attempts/s for 4 s, without reads or faults, on an idle 32-core machine:

| | Ordinary p99, ms | With seats, p99 | Hot p99 | CPU per response, µs | Packets |
| --- | --- | --- | --- | --- | --- |
| Each frame at once | 11.3, 9.54, 8.83 | 88.6, 87.0, 88.1 | 123, 120, 121 | 481, 489, 482 | 1.95, 2.04, 2.06 |
| Coalesced | 9.60, 9.73, 11.6 | 93.2, 92.7, 93.2 | 133, 133, 130 | 459, 472, 463 | 1.68, 1.68, 1.59 |

It saves 4% of the CPU and 18% of the packets, and adds 5 to 10% to the p99 of attempts that need another site. So it does not pay on an idle machine.

On 80 busy two-core machines at 100,000 attempts/s, where a tunnel makes packets dearer, it ran only together with the [merged third copy](third-copy.md), and once:

| | Ordinary p99, ms | With seats, p99 | Packets per response |
| --- | --- | --- | --- |
| Neither, in two runs | 109, 117 | 293, 303 | 1.82 |
| Both | 88 | 272 | 1.38 |

**It is therefore on only while the machine is busy**, by the [pacer's](flush-pacing.md) measure. That condition was added after these runs, and its own part of the gain is unknown.

**Wrong guess: it would save fsyncs too.** They stayed at 1.1 to 1.3 per response.
