# Silent connections to the peer port excluded peers

**Found by** a model that worked on the peer transport.

**Symptom and cause.** A node runs at most 1,024 peer handshakes at once, and each kept its slot for up to 10 s. That many connections which sent nothing, and needed no certificate, made every new peer wait.

**Fix.** Slots are reused in turn. A new connection closes the slot's unfinished handshake once that is 250 ms old.

**Cost.** During a flood of about 4,000 connections a second, a handshake that takes over 250 ms is closed too. Established links are unaffected.

**Test.** `TestUnfinishedHandshakesDoNotExcludeAPeer`. A peer responds within 0.1 s, and not within 2 s if a slot is kept for 10 s.
