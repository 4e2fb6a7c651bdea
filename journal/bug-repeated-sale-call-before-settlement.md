# The repeat of a lost open or close undoes a later call

**Found by** a model that removed the promise check's exemption for opens, closes and schedules after the loss of a whole cluster.

**Symptom.** In both runs of `cluster-restored`, a close was acknowledged after the backup. After `recover` and before the end of `settle`, an open succeeded, and then the repeat
of that close executed again. The pool stayed closed, although the settlement's file listed the close. In the simulator, the repeat of a lost open likewise reopens a closed pool.

**Cause.** A recovered shard takes sale calls at once, and cannot tell the repeat from a new call. `addLostSaleCalls` then finds the id known, and leaves its new stamp.

**Fix.** If no shard survives, only a close executes before the settlement. No shard has units to sell then, so the others can wait.
A close since the recovery that precedes a lost call in the file was a repeat, and gets a stamp below that call's. A merge already keeps an id's lower stamp.

**Still open.** The repeat of a lost close is not marked as a replay, and is in force until the settlement. Refusing it would also refuse the new close that keeps a restored pool from selling.

**Test.** `TestRepeatOfALostOpenUndoesNoLaterClose`, `TestRepeatOfALostCloseUndoesNoLaterOpen`; for the open part, `TestKnownBugRepeatOfALostCloseIsNoReplayBeforeTheSettlement`.
The promise check exempts such a close in `isRepeatedBeforeSettlement`.

**A second model reviewed** the fix on real processes, and broke it. If a site is recovered again, or later than the others, it takes a frozen site for a survivor, and executes the repeat of a lost open.
The pool then sold after the settlement, despite a later close. If every shard is frozen, the settlement now also stamps a call again whose line precedes one with a lower stamp: `TestRepeatOfALostOpenUndoesNoListedCloseAfterASecondRecovery`.
A close that follows the export is still undone: `TestKnownBugRepeatOfALostOpenUndoesAnUnlistedCloseAfterASecondRecovery`. To prevent that, a shard would have to learn whether its peer is frozen, which was not tried.

**A third model reviewed** that rule, and broke it on real processes with one site and one recovery. An open's response was lost, a close succeeded, and the open's retry was replayed. The file listed the replay last, so the settlement stamped the close again, and the pool sold.
The rule now never moves a close, and moves nothing for an open or an inherited call: `TestReplayOfAnInheritedOpenUndoesNoCloseInTheSettlement`, `TestReplayOfAnOpenUndoesNoCloseAfterASecondRecovery`.
As before that rule, the repeat of a lost close then outlasts a new open that a twice recovered site has executed before the settlement. A file cannot tell the two cases apart, and this choice sells nothing.
`TestKnownBugRepeatOfALostCloseOutlastsANewOpenAfterASecondRecovery` shows it.

The same replay also hid a close that was lost with the site, because an inherited call superseded every unknown one before its line. An inherited open now supersedes none (`TestReplayOfAnInheritedOpenSupersedesNoLostClose`).
An unknown call can be older only if an earlier recovery lost it. A first attempt counted the recoveries, and failed on real processes, because a restore skips 16 numbers.
So a listed close that an earlier settlement omitted now closes the pool despite a later open. The replay of an inherited close or schedule still supersedes a lost call: `TestKnownBugReplayOfAnInheritedCloseSupersedesALostOpen`.

**A fourth model reviewed** both changes on real processes, with one history of calls per pool. Of 1,920 histories of three calls at one site, 64 ended in the wrong state at `5efa7561`, 26 after the first change and 22 after the second. None was newly wrong.
In all 22 the file lists a replay after a later, lost call. In 8 of them a closed pool sells, because the replay is of a schedule or of a lost open.
The second change has two regressions, where an unknown call really precedes an inherited open. A call that an earlier settlement omitted overrides every inherited call, so an omitted open also undoes an unanswered close.
And a cut-off site's pending close, if listed as a success, overrides a survivor's later open. The change was kept, since its own case needs only one lost response and sells a closed pool.

The review also found an older bug. The settlement marks such a pending call as applied, but sends it only to the frozen shards and the origin. The surviving site kept selling after the close's repeat got `200`.
No fix was attempted. `TestKnownBugListedPendingCloseMissesTheSurvivingSite` and `TestKnownBugCloseThatAnEarlierSettlementOmittedUndoesALaterOpen` show two of these cases.

## One rule instead of those

Each of the rules above guessed whether a line was a replay. They are replaced by four steps, which [pool lines](settlement-from-states.md) have since replaced, and by two changes that remove the need to guess.

- **A frozen shard stamps only closes**, whatever it takes its peers for. The node sends the other calls on to a surviving shard, which has every finished call. That ends both bugs of a second recovery.
- **A restored call goes to the survivors too.** The origin gets it last, so a repeat of an interrupted settlement sees from the origin's sale what is left to send.
- Among lost calls whose attempts overlap, the one that sells least is in force. Where the file contradicts the stamp of the call in force, the line is named, and nothing is settled. That covers both regressions.

**Rejected.** Trusting the stamp of an inherited close against a later line would open a pool on the evidence of a wall clock, and of a log that keeps only the calls that were in force at its shard.
Refusing closes before the settlement too would remove step 1, and the only way to keep a restored pool from selling.

**Cost.** With a frozen site, an open takes a round trip to another site, and gets `503` if no reachable survivor has a part of the pool. Some truthful files are refused until a line is removed.
An open whose first attempt got no response, and whose success follows a lost close, ends closed even if it executed last.

**Still open.** Each case has a twin with the same file and the same records, which needs the opposite result.

| Case | Twin |
| --- | --- |
| The file has a lost close and then the replay of an earlier, lost open, without its unanswered attempt | A close, and then a new open |
| A lost close is repeated before the settlement, and is not marked as a replay | A new close |

**Tests.** `TestRandomSaleHistoriesEndInTheirTrueStateOrSellLess` compares 30,000 seeded histories of a total loss with a model. A file with every attempt ends in the true state, or in that of a concurrent call that sells less,
and is refused only after an earlier loss. `sale_order_test.go` and `repeated_sale_call_test.go` have the cases above, whose expected failures are gone, and
`TestKnownBugReplayOfALostOpenWithoutItsFirstAttemptUndoesALostClose`. The Spin models have no sale calls of a settlement.

## Review

A model sent random opens, closes, schedules and placements to 60 pools on real processes, dropped a quarter of the responses, and settled from the complete record.
After the loss of a cut-off site, twice, or of every site, also from the previous release, no line was refused and every pool ended in its true state. The earlier rules left two closed pools open.
A second loss of every site, with the lines of both, refused six, which the earlier rules had accepted.
Without those lines every state was right. The record log now [keeps superseded calls](bug-record-log-lacked-superseded-sale-calls.md), which ends that.

**An added site.** A site that was added between the loss of every site and the settlement counted as a survivor. It stamped the repeat of a lost open, which undid a later close, and the pool sold after the settlement, on real processes too.
It is no survivor now, and the settlement stamps such a repeat again: `TestRepeatOfALostOpenAtAnAddedSiteUndoesNoClose`.
The repeat is not marked as a replay. A further recovery of all older sites after the addition makes the added one a survivor again, which was only read.

**Second review.** Another model found on real processes that a site still counted as a survivor if it was listed before the loss and created afterwards, since a recovery saves the configuration's map version.
The closed pool sold again. Nothing records when a shard was created, so the rule for repeats now applies to the calls since the recovery whenever only added shards are active.
Cost: if such a site did survive, a file that lists its open since the recovery, but omits the close since the recovery before that, leaves the pool closed.

It then sent random opens, closes and repeats to 80 pools, with three seeds each for a site that survived, was only listed, or was added later. No closed pool sold; with one seed, four had before the fix.
With a survivor every state was right. Otherwise up to three pools of a run had a line refused as ambiguous, and up to four stayed closed. Two cases stayed open.
A lost close that was repeated after a new open at the added site left the pool closed, and a further loss of the older sites hid the repeat of a lost open, so the pool sold.

## An added shard stamps only what it can recognize

Those rules tried to undo a stamp that should not exist. They are removed, and the stamp is prevented.

**Cause.** "Every shard has each finished call" is false for a shard that was added after the call. It learns of it with its part of the pool, and a frozen shard's close starts that part without the lost calls.

**Fix.** After any recovery, an added shard stamps an open, schedule or placement only if its part has exchanged units. Units come with every finished call, and a part without any has nothing to sell.
Otherwise the node tries the next shard, as for a shard without a part. No record or message is new.

- A link can be established without units while its sender lacks lost calls. After a recovery the sale therefore accompanies a link's messages until units have crossed it. The model shows the stamp without that.
- The settlement takes an added shard for a survivor per pool, by its retired units, and no longer by map versions. A site that was only listed no longer makes a complete file ambiguous.
- After a further loss, the close predates the last recovery, and the lost open's line was ambiguous. The file has every attempt since `KNOWN UNTIL`, so a later close now supersedes the calls that succeeded before its first line.

**Rejected.** Refusing growth before the settlement: without a survivor, the settlement waits for every listed shard, so the two would wait for each other. Creating the shard frozen: a settlement that ends meanwhile would miss it.
A flag from the registrars: it misses a site that was created before the loss, and has no part of the pool.

**Cost.** After a recovery, a cut-off added site without units of a pool takes no open, schedule or placement of it. Where no initial shard and no units survive, a pending close that the file lists as a success
overrides an earlier open instead of being refused. After a further loss, a file that omits a close's first attempt can leave the pool closed instead of being refused. An added site that runs `121a5fa5` still stamps a repeat, and the settlement no longer undoes that.

**Tests.** [repeats.pml](../spec/repeats.pml), `TestRepeatOfALostOpenAtAnAddedSiteUndoesNoCloseAfterAFurtherLoss`, `TestRepeatOfALostCloseUndoesNoNewOpenAtAnAddedSite`, `TestRepeatOfALostCloseUndoesNoLostOpenBesideAnAddedSite` and `TestFirstUnitsOfALinkCarryTheSaleAfterARecovery`.
The earlier tests of an added site required the repeat's success, and now accept its refusal. On real processes the closed pool no longer sells, and the run on 80 pools that had four wrong ones has none.

**Review.** Another model restored and settled a cluster on real processes, and added a site. Every node took opens, closes, schedules and placements of 28 pools while both sites were up.
With the first site down, the added one refused an open only for pools of which it could sell nothing. So did it between a further recovery and its settlement.
Of six random runs on 80 pools, one [left a closed pool selling](bug-repeated-close-hid-a-later-close.md). Three of the replaced tests fail without the rule for added shards.
They had lost the case of a surviving site without units, which is now `TestOpenAtAnAddedSiteWithoutUnitsStaysInForce`.

## What no settlement can decide

A settlement sees the surviving records and the file. In each row both histories leave the same of both, so any rule is wrong in one of them.

| Input | One history | The other | The rule |
| --- | --- | --- | --- |
| No close | The pool was never closed | The close is lost and unlisted | It sells. Otherwise every open pool would refuse |
| A close, and then an open | The open is new | It replays one from before the close, whose attempt is unlisted | It sells |
| An unanswered close, an open, and the close's success | The attempt was dropped, and the success is last | The attempt executed, and the success is a replay | It stays closed: `TestKnownBugReplayOfALostCloseUndoesALostOpen` |

Only more input separates them. A stamp in the response's body would separate the last two, but a replay has to keep the body that `121a5fa5` returned, and a line needs no body.
A line could also carry the response's replay header, which separates these histories. The file has no member for it, and that was not tried.

A frozen shard without a survivor likewise has the same state for a new close and for the repeat of a lost one, so it cannot mark only the repeat as a replay.
It could save both and respond `503` until the settlement. That was not tried: every close of a restored pool would fail, to correct one header.
