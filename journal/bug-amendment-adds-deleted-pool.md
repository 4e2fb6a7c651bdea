# An amendment added units of a deleted pool

**Found by** a model that tested the core on real processes.

**Symptom.** A section and its venue were deleted by force. An exchange from the section into the venue then got `200`.

**Cause.** Only the pools whose total rises were checked, and that exchange leaves the venue's unchanged.

**Fix.** An amendment that adds to any deleted pool gets a saved `404`.

**Cost.** None measured.

**Test.** `TestAmendmentAddsNoUnitsOfADeletedPool` failed before.
