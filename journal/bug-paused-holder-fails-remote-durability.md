# One paused holder failed remotely durable writes for 25 s

**Found by** a model that tested as a shop, with 200 MB of records in one shard.

**Cause.** A new holder's acknowledgements count only once it has the whole log, which it got at 8 MB/s even while writes waited.

**Fix.** Once a write waits, only the [window](bug-copy-catch-up-fills-link.md) limits the rate. The same case took 5.0 s on loopback, of which 1.5 s are the holder's timeout.

**Not covered.** The outage still grows with the log, and with a narrower link. Only a second holder that is always current would end it for a failed holder, at twice the disk space and traffic.
After a cut nothing would: a recovery inherits a prefix of the log, so a write is remotely durable only once the whole backlog has crossed the link.

**Test.** `TestWaitingWriteLiftsTheRateLimitOfANewHolder`.
