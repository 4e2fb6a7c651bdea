# A malformed recovery step stopped a node, or exhausted its memory

**Found by** a model that tested access control. A step with `Query.Ancestors` became the unvalidated creation of a pool. A body under 1 KiB took 600 MiB.

**Cause.** The handler checked only the operation. The generated decoder allocates each slice from its declared length, and a step's types are recursive.

**Fix.** `DecodeRecoveryStep` first scans the body along its types, and bounds the depth, the length of each string, and the memory at 24 times the body's size. It refuses every field that no command sets, and checks the names and quantities of imports, of which fuzzing found one more that stopped a leader. The simulator passes every step of its commands through that function, so a refusal of a valid one fails a test.

Checking only that the MessagePack is complete is not enough: an empty array of one byte decodes to a whole struct.

**Tests.** `TestStepWithForeignFieldOrLongNameIsRefused`, `TestStepWithAnyLongSliceIsScanned`, `TestMutatedRecoveryStepsStopNoNode`, `FuzzDecodeRecoveryStep`.
