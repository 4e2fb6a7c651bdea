# The admission queue

## Problem

Three one-core nodes got three times their capacity in single grants, over 12,000 connections each, with a timeout of 1 s per try.
Goodput fell to 15% over plain HTTP and 52% over TLS, with 3 and 6 elections, and had not recovered 13 s after the surge (one run each).
Only sellers were ever refused, and a confirm as readily as a new order.

## Cause

The queue was invisible. Go's network poller has one first-in, first-out list, and takes 128 sockets from it when a thread is idle.
With 12,000 ready clients, a peer's packet waited a whole cycle, and a commit needs several. The [latency-based limit](admission-control.md) then
fell to its minimum, and its refusals were delayed by up to 2 s. So callers timed out and reconnected. Accepting and closing took
29% of the CPU, and the event loop 17%.

## Options

| Option | Verdict |
| --- | --- |
| One goroutine owns the sockets through epoll | Not built. A request must be read before it has a class, and after that a goroutine can wait as cheaply. It would also replace deadlines, and need a second version for macOS |
| A limit on requests in progress | Rejected on paper: slow disks, remote shards and paused nodes would hold its slots while the CPU is idle |
| Last in, first out | Rejected on paper. Every waiting connection is then refused once per timeout: 16,000 refusals a second, on a node that grants 12,000 |
| **A limit per pass of the poller** | Chosen |

A connection has one request in progress, so once responses are limited, so is the input, and the poller's list drains. A byte through a pipe marks the end
of a pass. That measures only the CPU, and needs no threshold. At normal load it costs a mutex per request, and one pass per 64.
The latency-based limit remains for other bottlenecks, and its excess waits in the same queue.
This replaced the refusal pacer, the listener's search for an idle core, and its CPU meter.

## Steps

Single runs of `benchmarks/surge` at three times the capacity, with data in memory. † marks eight cores of a busy machine, where the generator lacks CPU.

| Step | Goodput |
| --- | --- |
| 256 requests per pass. Connections are the lowest class, and take what is left | 83% †. Accepting and closing still took 20% of the CPU |
| Nothing is left for a class while a higher one waits | 86% † |
| 128 per pass, and half as many connections | 96% † |
| A backlog of 256 for plain HTTP | 105% †, and 40% fewer tries without a response. A burst needs a long backlog, so it is now short only while the queue stands |
| The listener leaves the queue, and takes a fixed number of connections per pass | 106%; TLS 132%; the proxy 69% at ten times the capacity |
| One plain connection per pass in an overload, not four. Only a request that waited 400 ms is checked for a closed connection, which had cost the proxy 5% | The proxy 90%, on a host that withheld much CPU time |

**Wrong guess: handshakes should get whatever the requests leave.** Group commit makes a node busy at 15% of its capacity, so the old rule gave a
restarted node almost none. Under the new budget the opposite happened: 256 connections fill less than half of a pass, so handshakes took 62% of the CPU.
When one of four nodes was killed at 75% load, the next three seconds had 13, 21 and 60% of the capacity †. With one handshake per pass they had 31, 92 and 95% †.

## Result

[The figures](../docs/performance.md#overload-with-many-connections) reach 85% goodput in 15 of 18 runs. **The longest wait of 1.5 s in a failover was missed** in five of the first six runs: a kill had 2.6, 3.0 and 1.0 s, and a pause 6.0, 5.6 and 5.0.
All failed tries but 256 were dials. The probable cause: the election delays responses, each new call therefore dials, and a handshake queues for longer than the timeout
while open connections become free again. One earlier pair, with one handshake per pass and a TLS backlog of 256, had 1.6 s for the kill and 2.3 s for the pause, at a lower capacity.
Two per pass and 1,024 were meant to improve that, and may have worsened it. The two settings have not been run alternately.
Another pair, during which the host withheld a third of the CPU time, had 8 and 12% goodput, and was slow before the fault.

One surge of 36 s over plain HTTP kept 118%. With holds, confirms and reads, one run of an intermediate build gave `503` to no confirm, 709 orders and 50,463 reads.

| `onsale-15`, three alternating runs | Before | After |
| --- | --- | --- |
| Ordinary p50, ms | 3.50, 3.47, 3.49 | 3.47, 3.36, 3.60 |
| Ordinary p99, ms | 6.50, 6.53, 6.72 | 6.91, 6.69, 6.88 |
| The worst second's p99, ms | 10.0, 9.2, 10.4 | 17.2, 12.9, 12.1 |
| Refusals' p99, ms | 8.0, 8.1, 8.4 | 10.4, 9.0, 9.9 |
| CPU per response, µs | 932, 900, 916 | 915, 915, 933 |

**Open:** the median p99 is 5% higher, and the ranges just overlap. The difference is in the seconds 12 to 14, which hold the worst second of both builds, and its cause was not found.
It is not the queue's own work: `BenchmarkAdmitWithoutOverload` takes 14 to 18 ns per request. The pacing of plain connections, which that commit added too, has not been timed alone.

## Closing connections sooner

A dial that is dropped from a full backlog costs its caller a whole timeout, so the guess was that a long backlog and a prompt close would bound the waits of a failover.
**It was wrong, and the listener is unchanged.** Each cell has three audited runs over TLS, with three benchmarks at once on separate cores. The capacity varied from 22,000 to 57,000/s between them, and was lower in most runs of the last two rows.

| Handshakes per pass; backlog; when a waiting connection is closed | Longest wait of a kill, s | Of a pause, s | Goodput at ten times the capacity, % |
| --- | --- | --- | --- |
| 2; 1,024, or 256 while the queue stands; at 250 ms once it has stood for 1 s, 8 per handshake (built) | 5.1, 5.4, 5.2 | 5.1, 5.1, 5.1 | 84 to 126, in an earlier series |
| 1; 4,096; at 100 ms, 64 per handshake | 7.2, 6.7, 7.0 | 5.2, 5.1, 5.0 | 4, 7, 12 |
| 2; 4,096; at 400 ms, 32 per handshake | 6.2, 1.6, 2.9 | 5.0, 5.3, 1.6 | 34, 51, 45 |

The probable reason is that a SYN which the kernel drops is free, and silences its caller for a second, while a close costs CPU time and brings the caller back after 50 ms.
With one of five nodes down, 80% load is all that the others can do. A handshake costs four grants, so opening a connection for each delayed call delays more calls, and refusing one repeats it.
A pause also spends 1 s of the 1.5 on the try that reached the paused node. Callers that wait for an open connection instead of dialing avoid both, as the Go client and the proxy do.

## Limits

- **A caller without a connection gets no `503`.** Its dial times out, or its connection is closed unread. 12,000 handshakes are about 5 s of a core.
  A confirm on a new connection shares that fate, since its class is unknown (`TestKnownBugConnectionsBeyondTheHandshakeRateGetNoResponse`).
- The proxy is slower with thousands of open connections than with hundreds. Its profile is flat, which suggests cache misses.
- The rule on [stale requests](connection-storms.md#the-clients-queue-sustained-itself) remains, because it ends a queue in the client. Its trigger is now a connection's
  wait instead of the CPU's utilization. That, and the longer TLS backlog, were not measured on separate machines.

## A flood of reads

Reads were the last class, but got whatever a round had left. A grant takes about four rounds, so 128 reads in each delayed it although it never queued.
A node on one core of a busy machine got 320 grants/s, and reads on 512 connections without a pause. Without reads, the grants' p50 was 1.3 to 1.5 ms and their p99 2.7 to 5.8.

| Reads per round and thread | Runs | Grant p50, ms | p99 | Thousands of reads/s |
| --- | --- | --- | --- | --- |
| Up to 128 | 6 | 13 to 24 | 27 to 50 | 15 to 31 |
| 16 | 5 | 2.1 to 2.8 | 6.6 to 12.2 | 16 to 25 |
| 8 | 3 | 1.7 to 2.4 | 6.5 to 9.6 | 19 to 28 |
| **16 once reads are queued** | 2 | 2.2, 2.5 | 6.3, 7.2 | 26, 20 |

The last makes no read wait at a moderate load. With 48 and 120 connections its p99 was 7.9 to 12.8, against 6.8 to 9.1 for a fixed 16, and 12 to 30 before.
