# Four fault sequences of depth 3 stall (open)

**Found by** a model that ran `TestFaultSequences -depth 3` at `64eabef`. Layout `4` passed. Layout `3,3` was stopped before its end, so there may be more.

| Sequence on layout `3,3` |
| --- |
| `wipe-0,wipe-1,REBOOT-AND-WIPE-CLUSTER` |
| `wipe-1,wipe-0,REBOOT-AND-WIPE-CLUSTER` |
| `power-off-site,replace-remote-machines,REBOOT-AND-WIPE-CLUSTER` |
| `back-up-and-idle,replace-remote-machines,REBOOT-AND-WIPE-CLUSTER` |

**Symptom.** After the latest directories have returned, a site sells nothing. Nothing was reported as lost. In the first two, its status says that too many witnesses
have no record of the shard.

**Likely cause, by reading only.** Each sequence empties two disks of one site, and then reboots the other before its idle shards have reported to them again. That is the
README's known issue of a power loss within 30 s of two replacements, which `TestKnownBugPowerLossSoonAfterRemoteDisksWereReplaced` shows. The release before passed these
sequences, but its simulator vouched by itself at each heal.

**Not tried.** A witness that starts on an empty disk could ask for reports at once. The oracle was not changed to permit the stall.
