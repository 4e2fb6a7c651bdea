package sim

import (
	"flag"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

var (
	sequenceLayouts = flag.String("layouts", longtest.SelectSweep("4 3,3", "4 3,3 9 3,3,3 3+1 3+3,3"),
		"space-separated layouts of TestFaultSequences, each the comma-separated shard counts of its sites; 3+1 adds a shard to the first site")
	sequenceDepth       = flag.Int("depth", longtest.SelectSweep(1, 2), "number of actions in each sequence")
	randomSequenceCount = flag.Int("random-sequences", 0, "number of sequences to draw from -seed, instead of running all")
	onlySequence        = flag.String("sequence", "", "comma-separated action names of the only sequence to run")
	hasShortSteps       = flag.Bool("short-steps", false, "wait only 2 to 650 ms after each action, so that the next one interrupts its recovery")
)

type actionSequence []sequenceAction

func (sequence actionSequence) String() string {
	var names []string
	for _, action := range sequence {
		names = append(names, action.name)
	}
	return strings.Join(names, ",")
}

func parseSequence(t *testing.T, text string) (sequence actionSequence) {
	t.Helper()
	for name := range strings.SplitSeq(text, ",") {
		index := slices.IndexFunc(sequenceActions, func(action sequenceAction) bool { return action.name == name })
		if index < 0 {
			t.Fatalf("action=%q is not one of %v", name, actionSequence(sequenceActions))
		}
		sequence = append(sequence, sequenceActions[index])
	}
	return sequence
}

// sequenceLayout holds the initial shard count of each site. Site 0 gets addedShardCount more, after its first backup.
type sequenceLayout struct {
	shardCounts     []int
	addedShardCount int
}

func parseLayout(t *testing.T, text string) (layout sequenceLayout) {
	t.Helper()
	for field := range strings.SplitSeq(text, ",") {
		if initial, added, hasAddition := strings.Cut(field, "+"); hasAddition && len(layout.shardCounts) == 0 {
			count, err := strconv.Atoi(added)
			if err != nil || count < 1 {
				t.Fatalf("layout=%q has addedShardCount=%q, expected a positive integer", text, added)
			}
			field, layout.addedShardCount = initial, count
		}
		shardCount, err := strconv.Atoi(field)
		if err != nil || shardCount < len(initialVoters) {
			t.Fatalf("layout=%q has shardCount=%q, expected an integer of at least %d", text, field, len(initialVoters))
		}
		layout.shardCounts = append(layout.shardCounts, shardCount)
	}
	return layout
}

func (layout sequenceLayout) isApplicable(sequence actionSequence) bool {
	state := sequenceState{hasRemoteSite: len(layout.shardCounts) > 1, hasThreeSites: len(layout.shardCounts) == 3, hasAddedNodes: layout.addedShardCount > 0}
	return !slices.ContainsFunc(sequence, func(action sequenceAction) bool { return !action.updateState(&state) })
}

func (layout sequenceLayout) listExtensions(prefix actionSequence) (extensions []actionSequence) {
	for _, action := range sequenceActions {
		if extended := append(slices.Clip(prefix), action); layout.isApplicable(extended) {
			extensions = append(extensions, extended)
		}
	}
	return extensions
}

func (layout sequenceLayout) listSequences(depth int) (sequences []actionSequence) {
	if depth <= 0 {
		return []actionSequence{nil}
	}
	for _, prefix := range layout.listSequences(depth - 1) {
		sequences = append(sequences, layout.listExtensions(prefix)...)
	}
	return sequences
}

// drawSequence gives half of the sequences a disaster, at a uniformly drawn index.
func (layout sequenceLayout) drawSequence(random *rand.Rand, depth int) (sequence actionSequence) {
	disasterIndex := random.IntN(max(1, 2*depth))
	for index := range depth {
		sequence = drawElement(random, slices.DeleteFunc(layout.listExtensions(sequence), func(extended actionSequence) bool {
			isDisaster := extended[index].name == strings.ToUpper(extended[index].name)
			return isDisaster != (index == disasterIndex)
		}))
	}
	return sequence
}

func (layout sequenceLayout) selectSequences(t *testing.T) (sequences []actionSequence) {
	switch {
	case *onlySequence != "":
		return []actionSequence{parseSequence(t, *onlySequence)}
	case *randomSequenceCount > 0:
		random := rand.New(rand.NewPCG(*firstSeed, 0))
		for range *randomSequenceCount {
			sequences = append(sequences, layout.drawSequence(random, *sequenceDepth))
		}
		return sequences
	default:
		return layout.listSequences(*sequenceDepth)
	}
}

func (layout sequenceLayout) runSequence(sequence actionSequence, trace io.Writer, returnOrder ...int) (*sequenceRun, verdict) {
	run := &sequenceRun{hasShortSteps: *hasShortSteps, returnOrder: returnOrder, Simulator: New(Config{
		Seed: xxhash.Sum64String(sequence.String()) >> 32, ShardCounts: layout.shardCounts, Trace: trace,
		Tuning: shard.Tuning{ReplacementTimeout: sequenceReplacementTimeout, CheckpointBytes: 256 << 10},
	})}
	run.applySequence(sequence, layout.addedShardCount)
	return run, run.checkFaultModel()
}

// minimizeSequence deletes actions from a failing sequence for as long as it still fails.
func (layout sequenceLayout) minimizeSequence(sequence actionSequence, violation error) (actionSequence, error) {
	for index := range sequence {
		if shorter := slices.Delete(slices.Clone(sequence), index, index+1); layout.isApplicable(shorter) {
			if run, result := layout.runSequence(shorter, nil); result == verdictViolation {
				return layout.minimizeSequence(shorter, run.err)
			}
		}
	}
	return sequence, violation
}

// TestFaultSequences checks the fault model on every sequence of -depth faults and operator actions.
func TestFaultSequences(t *testing.T) {
	t.Parallel()
	for layoutName := range strings.FieldsSeq(*sequenceLayouts) {
		t.Run(layoutName, func(t *testing.T) {
			layout, trace := parseLayout(t, layoutName), openTrace(t)
			sequences := layout.selectSequences(t)
			if trace != nil && len(sequences) > 1 {
				t.Fatalf("-trace-file needs -sequence, but sequenceCount=%d", len(sequences))
			}
			var reportedSequences sync.Map
			totals := runOnAllCores(uint64(len(sequences)), func(index uint64) (Statistics, bool) {
				run, result := layout.runSequence(sequences[index], trace)
				counts := Statistics{"sequences": 1, string(result): 1}
				if run.statistics[vouchStatistic] > 0 {
					counts["remedies that needed a vouch, because a disk was outdated before the disaster"]++
				}
				if run.statistics[outdatedWitnessStatistic] > 0 {
					counts["remedies that needed a vouch, because a witness's returned directory looked old"]++
				}
				if run.hasOmittedAction {
					counts["sequences without an action that would damage a further disk"]++
				}
				if result != verdictViolation {
					return counts, false
				}
				minimal, err := layout.minimizeSequence(sequences[index], run.err)
				_, isRepeat := reportedSequences.LoadOrStore(minimal.String(), true)
				if !isRepeat {
					t.Errorf("-layouts %s -short-steps=%t -sequence %v: %v", layoutName, *hasShortSteps, minimal, err)
				}
				return counts, !isRepeat
			})
			t.Logf("totals:\n%v", totals)
		})
	}
}

// The isolated voter delays the first shard's halt. The idle shards must not elect on the restored directories meanwhile.
func TestIdleShardsWaitBesideAPendingHalt(t *testing.T) {
	t.Parallel()
	checkDetectedDisaster(t, "3,3,3", "isolate-2,back-up-and-idle,RESTORE-SITE,power-off-site")
}

func TestSequenceWithAHaltedWitnessSiteLosesNothing(t *testing.T) {
	t.Parallel()
	checkDetectedDisaster(t, "3,3,3", "REBOOT-AND-RESTORE-TWO-SITES")
}

// The spare is the tenth node, so it gets no report before it replaces node 0.
func TestSequenceWithAPromotedSpareLosesNothing(t *testing.T) {
	t.Parallel()
	checkDetectedDisaster(t, "9", "add-spare,back-up-and-idle,drain-0,wait,REBOOT-INITIAL-NODES-AND-RESTORE-SITE")
}

func checkDetectedDisaster(t *testing.T, layout, sequence string, returnOrder ...int) {
	t.Helper()
	if run, result := parseLayout(t, layout).runSequence(parseSequence(t, sequence), nil, returnOrder...); result != verdictRemedied {
		t.Errorf("verdict=%q err=%v, expected verdict=%q", result, run.err, verdictRemedied)
	}
}

// The last directory is behind its watermark, but its records of the stopped site are the latest.
func TestRemedyWithoutARebootKeepsTheRecordsOfAnotherSite(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	checkRemedyWithoutVouch(t, "power-off-remote-site,wipe-0,WIPE-SITE", 2, 0, 1)
	checkRemedyWithoutVouch(t, "power-off-remote-site,restore-0,RESTORE-SITE", 0, 2, 1)
}

func checkRemedyWithoutVouch(t *testing.T, text string, returnOrder ...int) {
	t.Helper()
	run, result := parseLayout(t, "3,3").runSequence(parseSequence(t, text), nil, returnOrder...)
	if result != verdictRemedied {
		t.Errorf("sequence=%s has verdict=%q err=%v, expected verdict=%q", text, result, run.err, verdictRemedied)
	} else if vouchCount := run.statistics["fault: vouch"]; vouchCount > 0 {
		t.Errorf("sequence=%s has vouchCount=%d, expected no vouch", text, vouchCount)
	}
}

// An oracle that permitted too much would let TestFaultSequences pass on any code.
func TestOracleClassifiesKnownSequences(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	for text, expected := range map[string]verdict{
		"restart-site":                                        verdictServed,
		"cut-site,kill-0,start-site":                          verdictServed,
		"cut-site,restart-site":                               verdictPermittedStall,
		"reboot-site":                                         verdictServed,
		"cut-site,reboot-site":                                verdictPermittedStall,
		"power-off-0,reboot-1":                                verdictPermittedStall,
		"REBOOT-AND-RESTORE-TWO":                              verdictRecovered,
		"REBOOT-AND-RESTORE-SITE":                             verdictRemedied,
		"cut-site,back-up,RESTORE-SITE":                       verdictRemedied,
		"cut-site,REBOOT-AND-WIPE-SITE":                       verdictRemedied,
		"cut-site,kill-0,REBOOT-AND-RESTORE-SITE":             verdictRemedied,
		"cut-site,isolate-2,REBOOT-AND-RESTORE-TWO":           verdictPermittedLoss,
		"move-site,REVERT-MOVE":                               verdictRemedied,
		"move-site,cut-site,REVERT-MOVE":                      verdictRemedied,
		"cut-site,back-up,REBOOT-AND-RESTORE-SITE":            verdictPermittedLoss,
		"power-off-site,replace-remote-machines,RESTORE-SITE": verdictRemedied,

		"power-off-site,replace-remote-machines,REBOOT-AND-WIPE-CLUSTER": verdictRemedied,
	} {
		run, result := parseLayout(t, "3,3").runSequence(parseSequence(t, text), nil)
		if result != expected || run.permitsLoss != (expected == verdictPermittedLoss) {
			t.Errorf("sequence=%s has verdict=%q permitsLoss=%t err=%v, expected verdict=%q", text, result, run.permitsLoss, run.err, expected)
		}
	}
}
