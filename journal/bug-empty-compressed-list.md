# A compressed list was empty

**Found by** a model that tested overload.

**Symptom.** In a burst of 6,000 reads on one core, lists had `200`, their `ETag` and no body.

**Cause.** fasthttp hands each compression to a bounded queue, and ignores that it is full.

**Fix.** The node calls the compressor itself, with one per thread.

**Cost.** None was measured.

**Test.** `TestConcurrentCompressionsAreAllComplete`. Its first two versions passed without the fix, because small jobs never filled the queue. They now wait behind a large one.
