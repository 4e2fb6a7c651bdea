# Connection storms

A promise check on separate machines missed two time limits, and both came from the TLS listener.

1. After a 20 s pause of a whole site, the backlog of one client took 13.8 s, against the required 10 s.
2. After a power loss of every machine, one shard had no leader for 2.1 s.

[scale-runs.md](scale-runs.md) has the earlier failures that led to pacing the handshakes at all, and
[load-balancers.md](load-balancers.md) the rule that replaced the fixed rates.

## Method

Twelve one-core machines in three sites take 600 orders a second over TLS. The client is Go's `net/http` with at most
4,000 connections per node, a dial timeout of 30 s and a handshake timeout of 10 s. It leaves each try open for 8 s and
retries every 2 to 4 s, so a paused node has about 4,800 tries waiting for it. The figure is the time from the resume to the last
answer of any order that arrived up to 5 s after it, so 5 s is the best possible.

A **model** of those machines ran on loopback, with busy loops for the cost of their packets. It found faults cheaply, and was
wrong once. "Slow model" has 30% higher costs. Each figure is one run, and those above 15 s are cut short by the end of the load.

## Handshakes starved the peers

The logs of the slow restart showed a node whose ticker ran for 300 ms while it read nothing from four peers. Go's scheduler
polls the network when its run queues are empty, and otherwise puts the woken goroutines in the global queue, from which
it takes one in 61 turns. The accept loop woke from a timer and started handshakes whose hello had already arrived. On a
saturated core it kept the local queue filled, so votes waited behind 61 handshakes each.
`TestHandshakesDoNotStarveOpenConnections` shows it: without the fix, an open connection is not read during 64 handshakes.

| Last `503` after a restart of every node, disks at 1,000 operations/s | Runs, s |
| --- | --- |
| Before | 1.45, 3.02 (one machine took 1.9 s to replay its WAL), and 1.22 and 2.17 in the promise checks |
| The accept loop waits for the network poller, through a pipe | None, 0.75, 0.78, 1.07, 1.15, 1.18 |
| `runtime.Gosched` before each accept, and shorter replays (chosen) | 0.73, 0.85, and none in ten runs |

The pipe gives the poller a turn after every handshake, and `Gosched` only about every 10 ms. In the model the backlog took
7.3 s with the pipe and 7.6 s without, which is not worth 30 lines. The last row ran on other machines, and with the rules below.

Replay took 0.3 to 0.5 s of CPU for about 20 MiB of WAL, with a flat profile. A node now also checkpoints after a minute and
4 MiB. The share of that in the last row was not measured alone.

## The client's queue sustained itself

`net/http` gives a free connection to the request that has waited longest. After the pause that one is always about to time
out, and cancelling it closes the connection. So each handshake served one request that nobody awaited. On these machines that
cycle costs 5 ms, so a node did 200 a second against 600 new tries, and the head of the queue never became younger.

Closing a dial costs only 0.3 to 0.5 ms and also removes a request from that queue. But each closed dial frees a slot for another, so closing
them all is the largest cost: one node accepted 14,000 connections in 9 s.

| Listener | Model | Slow model | Machines |
| --- | --- | --- | --- |
| Own queue of 4,096, newest first, closed after 1 s | 17–19 s | | 11.2, 12.7, and 8 and 13.8 earlier |
| The same, never closed | 8.8 s † | | 24 s |
| A kernel backlog of 256 as well | 7.4, 7.6 s † | | |
| Own queue of 256 that closes the oldest, and that backlog | 6.6–7.0 s † | One to four of the four nodes never recovered † | |
| Hold back handshakes and finish 60 at once | | 8.3–9.7 s, or never † | |
| Close 8 of the newest per handshake | | 8.3–10.1 s † | |
| Queue of 256, and each closed connection delays the handshakes | Never | 8.4–9.4 s † | 10.1–17.3 s, six runs |
| **Stale requests start 0.5 s of closing**; kernel backlog only | 7.6 s | 9.2 s | 6.7, 6.8, 8.4 s |
| The same for 1.5 s | | | 6.2, 6.3, 6.8 s |
| For 1 s, per address, and overdue connections are closed (chosen) | 8.3, 8.3 s | 9.7–10.3 s | 6.9, 7.9, 8.4 s |
| The same for 2 s | 7.2 s | 10.6, 10.8 s | 6.8, 7.1, 9.0 s |

† In these runs the model charged 0.6 ms for a handshake, and afterwards 3 ms.

- **Wrong guess: the listener would see a long queue.** Every rule but the last four reacts to one. On the machines there was
  none: the client's slots were held by dials that waited to repeat their SYN, and about 50 connections went round at the speed of
  the CPU. The rule that was best in the model was no better than the old one. With a dearer handshake the model showed the same.
- The chosen rule looks at the symptom: a prompt answer on a young connection whose client has already closed it.
  Only callers with a valid token count.
- What remains is the work itself. The client sends every try that it has queued, about 12,000 per node, and a node answers
  1,200 to 1,900 a second. On machines 30% slower, the 10 s would be missed.
- A kernel backlog of 4,096 fills with clients that have left, and accepting them took the first 2 s.

## What the review found

A model that had not written the code measured two regressions of the first version on loopback.

| Case | Before | First version | Now |
| --- | --- | --- | --- |
| A client hedges 500 requests/s after 2 ms, and cancels the loser. Successes of another client, of 120 | 120 | 30, 56 | 120 |
| 400 new connections/s for 10 s to one core, with a 1 s timeout. Successes | 2,610, 2,627 | 775, 781 | 2,583 |
| The same, p50 | 15–19 ms, for a client that also aborts its dials | | 251 ms |
| 1,000 connects at once. Successes | About 370 | 1,000 | 859 |

Closing is therefore per address, and starts at 50 stale requests a second instead of 16. Clients behind one address share that
fate. The second case is the failure of every first-in, first-out queue. Once the queue has stood for 1 s, a connection that has waited
250 ms is closed, as in CoDel. `TCP_INFO` gives the wait, so the listener needs no queue of its own.

The price is the third row: above the handshake rate, a connection that succeeds now waits 250 ms.

A second review found that idle time counted as a standing queue, so a stall of 300 ms reset the one connection that arrived in it.
The queue now counts as having been empty whenever a connection arrived after the previous accept.

## A run that did not recover

The promise check of c87a433, which has that last fix, failed with this client. From 0.5 s after the resume the load machine
stalled: its generator lagged by 66 s, it ran out of file descriptors, and its calls to the other sites stopped too. 11,663 calls
were never answered, and 219 tries ended in `bad record MAC`. No answer was wrong.

The fix admits old connections for the first second after a resume, so it was a suspect. Alternating runs on other machines
did not reproduce the failure: 6.4, 8.0 and 7.1 s with the fix, and 6.3, 6.5 and 7.8 s without. Three pairs cannot exclude a rare failure.

**The client had probably run out of CPU.** The record suggests it before the resume, while the paused nodes could do nothing to it: the
generator's mean lag over 2 s reached 20 ms, against at most 1.6 ms on three other load machines. That machine's CPU was not recorded.
The model reproduces the stalls and the exhausted descriptors when the client has few cores, whatever the listener does:

| Client's cores | This listener, one slow core per node | No pacing, 4 to 6 fast cores per node | This listener, lean client |
| --- | --- | --- | --- |
| 4 | 7.3, 8.2, 8.4, 8.6 s | 7.4, 7.5 s | 8.1 s |
| 3 | 7.4, 7.4 s, never | 11.4, 18.7 s | |
| 2 | Never, twice | Never, twice | 7.8, 7.9, 8.3 s |
| 1 | | Never | Never |

At the resume the client has 46,000 goroutines, and 35% of its CPU goes into the keys of new TLS hellos. Once it falls behind, its tries
expire, each expiry closes a connection, and each closed connection costs another dial. No server can end that cycle.

The **lean client** replaces it in this one scenario. It generates its key shares once, and faults in its heap before the load, so a node gets
the same hellos and requests. On two cores, the shared keys alone gave 8.4 s, and the heap alone did not recover. It also records its machine's CPU.

Two other models judged this diagnosis plausible, but not proven. The client needs only 0.4 cores before the resume, so something else must have
starved that machine. One of them wrote a lean client anew, and the other found it as hard on the nodes: 5,050 waiting tries each. On separate
machines its backlog took 5.8 s at 597b76f. As a negative control, the old listener of b503f48 took 8.7 s. That is slower, and within the 8 to 13.8 s of the
first client, but **the control did not fail** the 10 s limit. Each is one run, on different machines.

**`bad record MAC` was a bug of ours.** fasthttp sets the write deadline only after a handler, so `100 Continue` and its own error responses
go out under the deadline of the previous response or the handshake. Ten seconds later that write fails, after TLS has numbered the record, and
the closing alert then has the wrong number. The stalled client left new connections silent for 10 s, and so got this in place of `408`.
With a healthy client it was worse: a valid request with `Expect: 100-continue` was dropped on any connection that had been idle for 10 s.
The existing test shortened only the read timeout. A deadline now limits only waiting, for writes as it did for reads.
The first version also retried a write that had waited until its deadline, and a review showed that a slow reader then kept its connection.

**Not measured:** 200 nodes with this listener, and a client without a limit on its connections, which ran out of file descriptors.
