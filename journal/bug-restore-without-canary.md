# A restore that omitted `canary*` or `origin` oversold

**Found by** a model that reproduced the documented losses on real processes. The guarantees admitted the first two variants, and contradicted the third.

**Symptom.** Three nodes rebooted on a file backup, and sold 91 of 90 units.

| The backup | Cause | Fix |
| --- | --- | --- |
| Omits `canary*`, and the restore deletes them | A missing canary meant nothing | Beside an `origin`, it marks a copy |
| Omits them, and the live ones stay | They held only their birth times | They also hold the WAL's durable sequence number. A shorter WAL marks a copy |
| Omits `origin` | The canaries were read only beside it | They are always read |

**A false mark would make a power loss need an operator.** A start used to write `origin` first, and replaced both canaries before one sync of the directory, so a power loss could have left neither.
It now replaces and syncs one at a time, and then writes `origin`.

**Cost.** One more sync of the directory at a start. A canary has 32 bytes, of which the previous release reads the first 16, so no gate is needed. `escrowd dev`, whose directory may be copied whole, now deletes all three files.
The runbook's test emulated a volume snapshot with the second variant. It now omits all three files.

**Not covered.** A restore that deletes all three files and keeps the birth times of the others, or has none to compare, looks like a directory of an early release.

**Tests.** `TestRestoreThatOmitsTheRevealingFilesIsMarked` fails in all three variants without the fix. `TestPowerLossDuringAStartMarksNoCopy` guards against the false mark.
