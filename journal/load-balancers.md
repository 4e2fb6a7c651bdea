# Load balancers

nginx's default `proxy_pass` opens a TLS connection for each request. The [listener](connection-storms.md) allowed 250 handshakes a
second per core, and 16 while requests were waiting, whatever the CPU was doing. Nothing counted what it closed.

## Handshakes get the idle CPU

A handshake costs from a fraction of a millisecond (resumed, on loopback) to 5 ms (the [one-core machines](scale-runs.md)), so no fixed rate fits.
What the rates approximated was a priority, which Go's scheduler lacks. The accept loop now emulates one. It proceeds if a core is unused.
Otherwise it sends itself a byte through a pipe until that takes under 0.5 ms, which is the delay that a peer's packet would see.
After 1/16 s per core it proceeds anyway. This replaces the rate, the burst and the slowdown for busy nodes.

`make test-balancers` sends 6,612 grants in 6 s through nginx's defaults to three nodes with `GOMAXPROCS=1`, and kills one:

| Listener | Failed HTTP tries, retries included | HTTP grants without a result after 10 s |
| --- | --- | --- |
| Fixed rates | 82,674; 108,645; 90,920 | 462; 1,321; 583 |
| Idle CPU, and the ticket change below | 0; 0; 1 | 0 |

To check the old protection, three nodes shared one core on loopback, at load averages of 16 to 46 on the 32-core machine. The client was a throwaway
program. In the **flood**, 2,000 new connections a second, with a timeout of 1 s, compete for 8 s with 300 requests a second on open connections.

| Flood | New connections served, of 16,000 | Open connections: p50, ms | p99, ms |
| --- | --- | --- | --- |
| No pacing, one run | 10,220 | 924 | Failed |
| Fixed rates | 6,329; 6,378; 6,359 | 6; 7; 9 | 221; 59; 101 |
| Idle CPU | 11,949; 10,152; 10,495 | 26; 35; 30 | 68; 83; 88 |

No run had an election. The price is the median: the core is now always busy. Here a node also waits for its neighbours' handshakes.

## Closing an address needs a busy CPU

The rule against stale requests closes an address's new connections, and behind a balancer that is every client. It now applies only
above 50% utilization. The test is the 20 s **pause** of connection-storms.md at 1,000 orders a second, where 5 s is the best result.

| Listener | Backlog answered after, s |
| --- | --- |
| Fixed rates | 5.9; 5.9; 12.2 |
| Idle CPU; utilization is the process's CPU time (b870222) | 12.9; 12.4; not within 18 |
| The same, or the accept loop's time without an idle core if that is larger (chosen) | 5.5; 6.5; 7.4 |

**Wrong guess: CPU time shows whether a node is idle.** With a third of a core, a saturated node seldom reached 50%, and in the
third run the rule never fired. That run also shows that priority alone does not end the client's queue, so the rule stays.

**Not measured:** this listener on separate one-core machines, where the loopback model has been wrong before, or under a CPU quota.

## HAProxy repeats only what fits in a buffer

With a node paused and then killed, 9 of 30 large batches failed through HAProxy. HAProxy keeps a copy of
a request for its retry only if the whole request is in one buffer, 16 KiB by default. The first fix sized the buffer for the
largest body and passed the test. Its cost showed only under load: two threads, single grants, three runs each on a busy 32-core
machine.

| `tune.bufsize` | CPU for 8,000 grants at 2,000/s, s | Peak memory, MB | 10,000 grants in 1 s on 1,000 new connections |
| --- | --- | --- | --- |
| 16 KiB (six runs) | 1.4 to 2.2 | 26 | No failures; 110 MB |
| **128 KiB** | 1.9, 2.2, 3.0 | 37 | No failures; 220 to 290 MB |
| 256 KiB | 2.3, 2.4, 2.5 | 55 | 21 to 2,539 failures; 490 MB |
| 1,056 KiB | 4.9, 6.0, 7.5 | 145 | 7,005 failures; 1.8 GB (one run) |

Every request pays for the buffer, and only a node's death needs it. 128 KiB holds a full batch of ordinary items, and the manual
states the limit.

## Smaller findings

- **nginx resumed every second session:** 3,142 resumed and 2,711 full handshakes. Go renews a TLS 1.2 ticket at each resumption, and
  nginx 1.22 apparently then drops the session. With an empty renewal it was about 5,860 and 50. Nodes share no secret, so
  with passthrough a session resumes only at its own node.
- **The kernel's drops were invisible,** because Go listens with Multipath TCP, whose socket reported none. With plain TCP the count
  also rose by 1 in half the runs through nginx's defaults, presumably for a stray packet. It now counts only after a full backlog.
- **A one-process nginx was the bottleneck** of the first test, and left new connections waiting for seconds. The test now runs its workers.
- **Stalled uploads.** Reserving memory as it arrives fixes 32 uploads of 9 KiB, and not 32 that stall before their last byte. So the oldest
  unfinished upload also gives way, once it is 0.5 s old.
- **HTTP/1.0** has no final chunk, so a truncated export would look complete. Buffering it would bound its size. The socket instead has
  `SO_LINGER` 0 until the last line, so the kernel resets it after a crash too.
- **`"quantity": null` with a release id stays `400`.** JavaScript encodes `NaN` as `null`, so a miscalculated partial refund would release
  everything. Without an id no partial release is valid, and `null` can only mean all.
