# The Node.js example failed after its own deletion

**Found by** a model that read the examples.

**Symptom and cause.** If the response to its `DELETE` was lost, the repeat got `404`, which it treated as an error.

**Fix.** A `404` with `Idempotent-Replayed` is success for a deletion.

**Test.** `TestNodeExampleAcceptsThatItsRepeatedDeletionFindsNoPool`.
