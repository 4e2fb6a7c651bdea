package workload

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
)

// Action is the kind of a fault.
type Action string

// Actions.
const (
	ActionCut       Action = "cut"
	ActionPartition Action = "partition"
	ActionPause     Action = "pause"
	ActionSlow      Action = "slow"
	ActionKill      Action = "kill"
	ActionWipe      Action = "wipe"
	ActionRollback  Action = "rollback"
)

var (
	// Extending defaultRandomActions would change the schedule that an existing workload draws.
	defaultRandomActions = []Action{ActionCut, ActionPartition, ActionPause, ActionKill, ActionWipe, ActionRollback}
	actions              = slices.Concat(defaultRandomActions, []Action{ActionSlow})
)

// AffectsLinks reports whether the action applies to links rather than nodes.
func (action Action) AffectsLinks() bool { return action == ActionCut || action == ActionPartition }

// Fault is one fault, which is undone after Duration.
type Fault struct {
	Start    Seconds `json:"at_s"`
	Duration Seconds `json:"for_s"`
	Action   Action  `json:"action"`
	Sites    []int   `json:"sites,omitzero"`
	OneWay   bool    `json:"one_way,omitzero"`
	Groups   [][]int `json:"groups,omitzero"`
	Site     *int    `json:"site,omitzero"`
	Nodes    []int   `json:"nodes,omitzero"`
	Age      Seconds `json:"age_s,omitzero"`
	// StopMillis and RunMillis are the two phases of a slow node.
	StopMillis float64 `json:"stop_ms,omitzero"`
	RunMillis  float64 `json:"run_ms,omitzero"`
}

// RandomFaults draws a fault schedule from the workload's seed.
type RandomFaults struct {
	MeanGap  Seconds  `json:"mean_gap_s"`
	Duration Range    `json:"for_s"`
	Actions  []Action `json:"actions"`
	// IsPeriodic makes every gap MeanGap, and takes the actions and the sites in turn.
	IsPeriodic bool `json:"periodic,omitzero"`
}

// recoveryTime is how long a site is spared further node faults after one ends. A second node fault
// during recovery could exceed the fault model of one failed replica per shard.
const recoveryTime Seconds = 10

// ListCutLinks returns the directed links, as [from, to] site indexes, that the fault cuts.
func (fault *Fault) ListCutLinks() (links [][2]int) {
	groups := fault.Groups
	if fault.Action == ActionCut {
		groups = [][]int{fault.Sites[:1], fault.Sites[1:]}
	}
	for index, group := range groups {
		for _, from := range group {
			for _, to := range slices.Concat(groups[index+1:]...) {
				if links = append(links, [2]int{from, to}); !fault.OneWay {
					links = append(links, [2]int{to, from})
				}
			}
		}
	}
	return links
}

func (fault *Fault) validate(field validator, workload *Workload) {
	requireBetween(field, "at_s", fault.Start, 0, workload.Duration)
	field.requirePositive("for_s", fault.Duration)
	if !field.requireAction("action", fault.Action) {
		return
	}
	requireUnset := func(isUnset bool, name string, value any) {
		field.require(isUnset, name, value, fmt.Sprintf("does not apply to action=%s", fault.Action))
	}
	siteCount := workload.Cluster.SiteCount
	if fault.Action == ActionCut {
		field.require(len(fault.Sites) == 2, "sites", fault.Sites, "must name two sites")
		field.requireIndexes("sites", fault.Sites, siteCount)
	} else {
		requireUnset(fault.Sites == nil, "sites", fault.Sites)
		requireUnset(!fault.OneWay, "one_way", fault.OneWay)
	}
	if fault.Action == ActionPartition {
		field.require(len(fault.Groups) >= 2, "groups", fault.Groups, "must have at least two groups")
		field.requireIndexes("groups", slices.Concat(fault.Groups...), siteCount)
	} else {
		requireUnset(fault.Groups == nil, "groups", fault.Groups)
	}
	if fault.Action == ActionRollback {
		field.requirePositive("age_s", fault.Age)
	} else {
		requireUnset(fault.Age == 0, "age_s", fault.Age)
	}
	if fault.Action == ActionSlow {
		requireBetween(field, "stop_ms", fault.StopMillis, 1, 1000*float64(maxSeconds))
		requireBetween(field, "run_ms", fault.RunMillis, 1, 1000*float64(maxSeconds))
	} else {
		requireUnset(fault.StopMillis == 0, "stop_ms", fault.StopMillis)
		requireUnset(fault.RunMillis == 0, "run_ms", fault.RunMillis)
	}
	if fault.Action.AffectsLinks() {
		requireUnset(fault.Site == nil, "site", *cmp.Or(fault.Site, new(0)))
		requireUnset(fault.Nodes == nil, "nodes", fault.Nodes)
	} else if field.require(fault.Site != nil, "site", "null", "is required") {
		requireBetween(field, "site", *fault.Site, 0, siteCount-1)
		field.require(len(fault.Nodes) > 0, "nodes", fault.Nodes, "must name at least one node")
		field.requireIndexes("nodes", fault.Nodes, workload.Cluster.NodesPerSite)
	}
}

func (parent validator) requireAction(field string, action Action) bool {
	return parent.require(slices.Contains(actions, action), field, fmt.Sprintf("%q", action), fmt.Sprintf("must be one of %v", actions))
}

func (parent validator) requireIndexes(field string, indexes []int, count int) {
	sorted := slices.Compact(slices.Sorted(slices.Values(indexes)))
	isValid := len(sorted) == len(indexes) && (len(sorted) == 0 || sorted[0] >= 0 && sorted[len(sorted)-1] < count)
	parent.require(isValid, field, indexes, fmt.Sprintf("must hold distinct indexes from 0 to %d", count-1))
}

func (faults *RandomFaults) validate(field validator, workload *Workload) {
	requireBetween(field, "mean_gap_s", faults.MeanGap, 0.1, maxSeconds)
	field.requireRange("for_s", faults.Duration)
	if faults.Actions == nil {
		faults.Actions = defaultRandomActions
	}
	field.require(len(faults.Actions) > 0, "actions", faults.Actions, "must name at least one action")
	for _, action := range faults.Actions {
		if field.requireAction("actions", action) && action.AffectsLinks() {
			field.require(workload.Cluster.SiteCount >= 2, "actions", action, "needs at least two sites")
		}
	}
}

// ListFaults returns the listed and the random faults in order of their start.
func (workload *Workload) ListFaults() []Fault {
	faults := slices.Clone(workload.Faults)
	if workload.RandomFaults != nil {
		faults = workload.appendRandomFaults(faults)
	}
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	return faults
}

func (workload *Workload) appendRandomFaults(faults []Fault) []Fault {
	settings, siteCount := workload.RandomFaults, workload.Cluster.SiteCount
	random := rand.New(rand.NewPCG(uint64(workload.Seed), maxStreamCount))
	for index, start := 0, Seconds(0); ; index++ {
		start += settings.MeanGap * Seconds(random.ExpFloat64())
		fault := Fault{Start: start, Action: settings.Actions[random.IntN(len(settings.Actions))], Duration: settings.Duration.draw(random)}
		sites := random.Perm(siteCount)
		if settings.IsPeriodic {
			fault.Start, fault.Action = settings.MeanGap*(Seconds(index)+0.5), settings.Actions[index%len(settings.Actions)]
			position := slices.Index(sites, index%siteCount)
			sites[0], sites[position] = sites[position], sites[0]
		}
		if fault.Start >= workload.Duration {
			return faults
		}
		fault.Duration = min(fault.Duration, workload.Duration-fault.Start)
		switch fault.Action {
		case ActionCut:
			fault.Sites, fault.OneWay = sites[:2], random.IntN(2) == 0
		case ActionPartition:
			boundary := 1 + random.IntN(siteCount-1)
			fault.Groups = [][]int{sites[:boundary], sites[boundary:]}
		default:
			fault.Site, fault.Nodes = &sites[0], []int{random.IntN(workload.Cluster.NodesPerSite)}
			if fault.Action == ActionRollback {
				fault.Age = Range{1, 30}.draw(random)
			}
			if fault.Action == ActionSlow {
				fault.StopMillis, fault.RunMillis = float64(20+random.IntN(431)), 100
			}
			if slices.ContainsFunc(faults, fault.overlapsInSite) {
				continue
			}
		}
		faults = append(faults, fault)
	}
}

// overlapsInSite reports whether two node faults, with their recovery, overlap in one site.
func (fault *Fault) overlapsInSite(other Fault) bool {
	return other.Site != nil && *other.Site == *fault.Site &&
		fault.Start < other.Start+other.Duration+recoveryTime && other.Start < fault.Start+fault.Duration+recoveryTime
}
