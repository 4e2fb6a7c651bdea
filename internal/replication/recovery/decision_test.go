package recovery

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// The disks of a voter.
var (
	rebooted = &PollResponse{Last: group.Position{Term: 1, Index: 5}, IsVoter: true}
	proven   = &PollResponse{Last: rebooted.Last, IsVoter: true, IsProven: true}
	running  = &PollResponse{Last: rebooted.Last, IsVoter: true, IsProven: true, HasPassedPoll: true, IsActive: true}
	old      = &PollResponse{Last: rebooted.Last, IsVoter: true, Mark: MarkOld}
	copied   = &PollResponse{Last: rebooted.Last, IsVoter: true, Mark: MarkCopied}
	created  = &PollResponse{IsVoter: true, HasJoinedCreation: true}
	wiped    = &PollResponse{IsVoter: true}
	stopped  *PollResponse
)

// voters begins with the poller.
type voters [3]*PollResponse

type testReplica struct {
	State
	disk    *PollResponse
	cluster *topology.Cluster
	clock   time.Duration
}

func (r *testReplica) GetLast() group.Position                    { return r.disk.Last }
func (r *testReplica) GetTerm() uint64                            { return r.disk.Term }
func (r *testReplica) GetLeader() group.MemberID                  { return 0 }
func (r *testReplica) GetEvidence() Evidence                      { return Evidence{}.WithPoint(r.Committed) }
func (r *testReplica) GetAppliedMembership() group.Membership     { return r.Newest }
func (r *testReplica) ListPendingMemberships() []group.Membership { return nil }
func (r *testReplica) GetStoredMark() Mark                        { return r.disk.Mark }
func (r *testReplica) ListNodeStates() []*State                   { return []*State{&r.State} }
func (r *testReplica) GetCluster() *topology.Cluster              { return r.cluster }
func (r *testReplica) GetClock() time.Duration                    { return r.clock }

// newTestReplica has three witnesses in a second site. Each has a record (r), has none (e), or is unresponsive (-).
func newTestReplica(disks voters, witnesses string, committedIndex uint64) *testReplica {
	site := topology.Site{ShardCount: 3, Nodes: make([]topology.Node, 3)}
	r := &testReplica{disk: disks[0], cluster: &topology.Cluster{ReplicaCount: 3, Sites: []topology.Site{site, site}}}
	r.State = NewState(Config{ID: 1, Replica: r}, group.Membership{Voters: []group.MemberID{1, 2, 3}})
	r.IsProven, r.Committed.Position = r.disk.IsProven, group.Position{Term: 1, Index: committedIndex}
	r.IsUnwitnessed, r.HasJoinedCreation = false, r.disk.HasJoinedCreation
	r.Runs = group.RunTable{{Member: 2, ID: 1}, {Member: 3, ID: 1}}
	r.Round = Round{Responses: map[group.MemberID]PollResult{}, WitnessHasRecord: map[topology.NodeID]bool{}, PriorRuns: r.Runs}
	for index, response := range disks[1:] {
		if response != nil {
			result := PollResult{PollResponse: response}
			if response.IsProven {
				result.ProvenRunID = 1
			}
			r.Responses[r.Runs[index].Member] = result
		}
	}
	for index, id := range r.Witnesses.Remote {
		if witnesses[index] != '-' {
			r.WitnessHasRecord[id], r.WitnessRecords[id] = witnesses[index] == 'r', Evidence{}
		}
	}
	return r
}

func TestDecide(t *testing.T) {
	for name, test := range map[string]struct {
		disks     voters
		witnesses string
		expected  Outcome
	}{
		"power loss":                     {voters{rebooted, rebooted, rebooted}, "rrr", OutcomeComplete},
		"power loss during a cut":        {voters{rebooted, rebooted, rebooted}, "---", OutcomeCheckForLoss},
		"one wiped witness":              {voters{rebooted, rebooted, rebooted}, "rre", OutcomeComplete},
		"two wiped witnesses":            {voters{rebooted, rebooted, rebooted}, "ree", OutcomeCheckForLoss},
		"reboot during a cut":            {voters{rebooted, running, running}, "---", OutcomeComplete},
		"reboot beside a stopped voter":  {voters{rebooted, running, stopped}, "rrr", OutcomeWait},
		"restart beside a stopped voter": {voters{proven, running, stopped}, "eee", OutcomeComplete},
		"confirmed watermarks":           {voters{proven, proven, stopped}, "rrr", OutcomeComplete},
		"unconfirmed watermarks":         {voters{proven, proven, proven}, "eee", OutcomeCheckForLoss},
		"one wiped disk":                 {voters{wiped, rebooted, rebooted}, "rrr", OutcomeComplete},
		"two wiped disks":                {voters{wiped, wiped, rebooted}, "rrr", OutcomeCheckForLoss},
		"wiped and without entries":      {voters{wiped, created, rebooted}, "rrr", OutcomeComplete},
		"wiped and copied":               {voters{wiped, copied, rebooted}, "rrr", OutcomeCheckForLoss},
	} {
		if actual := newTestReplica(test.disks, test.witnesses, 5).Decide(); actual != test.expected {
			t.Errorf("%s: outcome=%d, expected %d", name, actual, test.expected)
		}
	}
}

func TestTimeoutEndsOnlyTheWaitForAnOptionalWitness(t *testing.T) {
	for _, test := range []struct {
		disk      *PollResponse
		witnesses string
		expected  Outcome
	}{{proven, "rr-", OutcomeComplete}, {proven, "r--", OutcomeCheckForLoss}, {rebooted, "rr-", OutcomeCheckForLoss}} {
		r := newTestReplica(voters{test.disk, test.disk, test.disk}, test.witnesses, 5)
		before := r.Decide()
		r.clock += WitnessTimeout
		if after := r.Decide(); before != OutcomeCheckForLoss || after != test.expected {
			t.Errorf("isProven=%t witnesses=%s: outcomes=%d and %d, expected %d and %d", test.disk.IsProven, test.witnesses, before, after, OutcomeCheckForLoss, test.expected)
		}
	}
}

func TestRunThatBeganDuringTheRoundRepeatsIt(t *testing.T) {
	r := newTestReplica(voters{rebooted, rebooted, rebooted}, "rrr", 5)
	r.PriorRuns = r.Runs[:1]
	if actual := r.Decide(); actual != OutcomePollAgain {
		t.Errorf("outcome=%d, expected %d", actual, OutcomePollAgain)
	}
}

func TestOnlyTheFirstTermWaitsForInitialVoters(t *testing.T) {
	for _, test := range []struct {
		term         uint64
		joinedVoters []group.MemberID
		expected     bool
	}{{0, []group.MemberID{2}, true}, {0, []group.MemberID{2, 3}, false}, {1, nil, false}} {
		r := newTestReplica(voters{{Term: test.term, HasJoinedCreation: true}}, "---", 0)
		if r.Phase, r.JoinedVoters = PhaseActive, test.joinedVoters; r.IsAwaitingInitialVoters() != test.expected {
			t.Errorf("term=%d joinedVoters=%v, expected isAwaiting=%v", test.term, test.joinedVoters, test.expected)
		}
	}
}

func TestCheckVouch(t *testing.T) {
	for index, test := range []struct {
		disks          voters
		committedIndex uint64
		expected       string
	}{
		{voters{rebooted, rebooted, stopped}, 5, "<nil>"},
		{voters{created, rebooted, stopped}, 5, "<nil>"},
		{voters{old, rebooted, rebooted}, 5, "<nil>"},
		{voters{rebooted, stopped, stopped}, 5, "no quorum"},
		{voters{rebooted, rebooted, stopped}, 6, "index=6 was committed"},
		{voters{wiped, wiped, wiped}, 5, "every responding voter has an empty disk"},
		{voters{rebooted, wiped, wiped}, 5, "most of the responding voters have empty disks"},
		{voters{old, rebooted, stopped}, 5, "this node's disk is old"},
		{voters{rebooted, old, stopped}, 5, "other responding voters refuse"},
	} {
		if err := newTestReplica(test.disks, "---", test.committedIndex).CheckVouch(); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("index=%d: error=%v, expected %q", index, err, test.expected)
		}
	}
}
