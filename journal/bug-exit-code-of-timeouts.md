# A backup or a recovery that timed out exited with 1

**Found by** a model that tested the operator's tools.

**Symptom.** The manual gives exit code 4 for an unavailable or incomplete result. "The backup is incomplete" and a recovery's "has not started" had 1.

**Cause.** Those errors had no type that the mapping knew.

**Fix.** An incomplete backup, and every timeout of `cluster recover`'s and `cluster settle`'s steps, exit with 4. A refused token keeps its 5.

**Test.** `TestBackupAndRecoveryExitWithUnavailableIfNoNodeResponds`.
