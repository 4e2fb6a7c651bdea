# Appending to both followers, or batching the third copy

## Problem

A commit needs the leader's disk and one follower's. Sending every batch to the second follower at once
costs two more messages and one more fsync, in exchange for the faster of two answers.

## Options

Commit 896673b holds the last follower's appends for up to 20 ms, and sends them after 3 ms if the batch
has not committed. Three alternating runs of `onsale-15` against its parent, on a 32-core virtual machine:

| | Both at once | Third copy batched |
| --- | --- | --- |
| Ordinary p99, ms | 3.82, 4.74, 3.42 | 4.99, 3.62, 3.33 |
| Hot p99, ms | 4.32, 6.62, 4.19 | 6.11, 4.38, 4.03 |
| CPU per answer, µs | 762, 792, 760 | 762, 754, 729 |
| Peer messages per answer | 4.38, 4.24, 4.40 | 3.80, 3.94, 3.99 |
| Fsyncs per answer | 1.68, 1.59, 1.70 | 1.50, 1.60, 1.66 |

The worst run of each coincided with the host taking CPU away.

## Choice

Both at once. The waits are indistinguishable, and batching saves a tenth of the messages and at most 4%
of the CPU. For that it adds a timer, leaves acknowledged grants on only two disks for 20 ms, and makes
the last follower's log too short to win an election.

The guess was a third fewer fsyncs. But a node's three replicas already share one log, so most of the
third copy's writes were riding on a flush that happened anyway.
