# Fault sequences

## Problem

An open-ended search for mistakes that lose data never ends, since no design with local commits detects every restore. The
seeds also decided whether a shard had to serve by asking the implementation for its witnesses and their records. A poor
choice of witnesses therefore excused the stall that it caused.

## Choice

Enumerate every short sequence of actions, and compare each with a fixed fault model. The oracle knows only the faults: a
node is *informed* of a commit if no fault separated it from the leader for 1.5 s afterwards. A restore must be detected if a
reachable node of the site, or the whole of another site, is informed of a lost commit. Rebooted voters must serve if half of
the other sites are reachable and informed. The seeds use the same rule.

This is conservative where only part of another site is informed: the oracle then accepts both outcomes.

## Findings

| Minimized sequence | Result on the code before the recovery fixes |
| --- | --- |
| `move-site,REVERT-MOVE` | A second history, with every witness up |
| `REBOOT-AND-WIPE-CLUSTER` | Shards were created again |
| `cut-site,power-off-2,REBOOT-AND-WIPE-TWO` | Two empty voters elected a lagging one |
| `power-off-site,replace-remote-machines,RESTORE-SITE` | New witnesses confirmed a restore |
| `back-up-and-idle,RESTORE-SITE` | The remedy halted the idle shards |

Two more appeared after those fixes:

- `power-off-remote-site,WIPE-SITE` stalled the *other* site for good. A poll never asked a witness again once it had
  responded without a record, though its directory had come back since.
- Returning the latest directories one node at a time looked safer than all at once, and passed depth 2. In
  `cut-site,kill-0,REBOOT-AND-RESTORE-SITE` it loses sales silently: the first directory lags but reaches the witnesses, and
  the two old disks elect it. All at once can only halt a shard that has served on the old directories
  (`back-up-and-idle,isolate-2,RESTORE-SITE`), and one node's replaced directory repairs that.

## Wrong guesses

The first oracle counted a lagging voter as evidence of a loss because it knew more than the backup. It supplies what it
knows, and nobody reachable knows the rest, so that is the permitted loss.
