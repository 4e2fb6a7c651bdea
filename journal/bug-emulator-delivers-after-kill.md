# The link emulator delivered a dead node's messages at a heal

**Found by** a model that wrote a restore case, and saw it pass for the wrong reason.

**Symptom.** A site was cut off, sold, lost power and was restored. At the heal, the witnesses received the reports that it had sent during the cut, and
so detected a restore that they could not have detected on a real network.

**Cause.** The emulator holds data at the receiver, whose kernel already has it.

**Fix.** After a cut has held a segment, the receiver reads all that is queued. If the sender's close is behind it, everything is dropped.
A pid in each segment was rejected, since it means nothing across machines. A receiver that is paused for the whole cut still gets the data.

**Cost.** 20 ms for each connection that outlives an emulated cut.

**Test.** `TestHealDeliversOnlyTheDataOfALiveSender`.
