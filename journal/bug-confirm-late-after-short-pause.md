# A timely confirm got `409 expired` after a short pause

**Found by** a model that checked a record of orders under short pauses: 9 of about 41,000.

**How it showed.** The leader was paused for 220 ms across `expires_at`, and another node had received the confirm 150 ms before that time.

**Cause.** Only a pause of 250 ms or more started a [grace period](bug-confirm-during-failover.md). After a shorter one the expiry's timer ran before the confirm was read from its socket.

**Fix.** A pause of over 50 ms starts a period as long as itself. The full 750 ms are for a router's resend, which a short pause does not need, and would make the holds of a busy leader late.
A hold waits for the latest end of the periods that cover it, since a short one can now follow a long one.

**Cost.** On a leader that keeps stalling, a hold can expire about 1 s later.

**Test.** `TestShortStallAcrossAnExpiryLeavesTimeForACompletion` failed before. On real processes, 6 of 6 confirms expired before, and 0 of 6 after.
`TestReplayExpiresAnOverdueHold` made its hold overdue by one step of 200 ms, which is now a pause. Its last step is 20 ms.

## Still open: the time to forward

The same model sent a confirm 100 ms before `expires_at` over a round trip of 300 ms, and one 250 ms before it at a node that had not yet found a new leader. Both expired, as they do on `121a5fa5`.
The specification promised success for every call that a node has received, which was never true. The guarantees promise it only until the hold really expires.

A leader sees the same whether a confirm is on its way or the buyer has left, and `expired` is final. Delaying every expiry by a fixed time would only move the limit, which a caller can do with a longer TTL. That was not built.
`TestKnownBugConfirmThatIsBeingForwardedIsLate` shows it.

## Review

A model paused all three nodes of a real site in cycles, and read the lateness of 300 holds from the feed. Every hold expired, and none early.

| Paused / running, in ms | Median and maximum before | After |
| --- | --- | --- |
| None, beside 24 busy loops on 3 cores | 3 and 21 ms | 2 and 22 ms |
| 60 / 40 | 11 and 64 ms | 43 and 661 ms |
| 90 / 10 | 42 and 94 ms | 363 and 698 ms |
| 230 / 20 | 109 and 231 ms | 899 and 1,706 ms |

With 40,000 holds that were due together, the maximum changed by at most 0.11 s.
