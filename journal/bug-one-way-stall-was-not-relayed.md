# A one-way stall inside a site was not relayed

**Found by** a model that tested network faults, by dropping full-size packets on one path.

**Symptom.** Two healthy nodes gave 503 for each other's shards, although both reached a third.

**Cause.** Only a node that received nothing used a relay. Its peer still received its frames, and so responded only on the stalled stream.

**Fix.** Copies for a silent local peer carry `flagLinkFailed`, as those between sites do. The receiver responds through the relay too, until a direct frame has a fresh echo or the requests end.
An older node forwards the flag, and ignores it as a destination.

**Cost.** Duplicates from a node that was slow, until its first direct frame is echoed.

**Test.** `TestOneWayStallInsideASiteIsRelayed`.
