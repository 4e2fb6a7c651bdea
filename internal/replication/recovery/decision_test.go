package recovery

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/replication/group"
)

const (
	self, second, third group.MemberID = 1, 2, 3
	testRunID                          = 1 << 32
	testSequence                       = 7
	testTimeout                        = time.Second
)

var testPosition = group.Position{Term: 2, Index: 10}

// testReplica has applied its whole log. The checksum of a prefix of its records is that prefix's length.
type testReplica struct {
	applied   Applied
	neighbors []*State
}

func makePrefix(length int64) RecordPrefix { return RecordPrefix{length, uint32(length)} }

func (r *testReplica) GetLast() group.Position                    { return r.applied.Position }
func (r *testReplica) GetApplied() Applied                        { return r.applied }
func (r *testReplica) GetAppliedRecords() RecordPrefix            { return makePrefix(r.applied.RecordLength) }
func (r *testReplica) ReadRecordPrefix(length int64) RecordPrefix { return makePrefix(length) }
func (r *testReplica) ListPendingMemberships() []group.Membership { return nil }
func (r *testReplica) HasLeader() bool                            { return false }
func (r *testReplica) ListNeighbors() []*State                    { return r.neighbors }

// startState returns the first voter of a shard with three remote witnesses.
func startState(stored Watermark) (*State, *testReplica) {
	cluster := newTestCluster(3, 3)
	replica := &testReplica{applied: Applied{testPosition, group.GetInitialMembership(cluster, 0), 100}}
	config := Config{Replica: replica, ID: self, Random: rand.New(rand.NewPCG(1, 0)), WitnessTimeout: testTimeout, MaxResponseAge: testTimeout}
	s := New(config, cluster, replica.applied.Membership)
	s.ReplayMembers(nil, group.RunTable{{Member: self, ID: testRunID}, {Member: second, ID: testRunID}, {Member: third, ID: testRunID}})
	s.Start(stored, testSequence)
	return s, replica
}

var matchingWatermark = Watermark{Member: self, RunID: testRunID, Sequence: testSequence}

func (s *State) receiveResponses(responses ...PollResponse) {
	for index, response := range responses {
		response.Nonce = s.GetNonce()
		s.RecordResponse(0, group.Run{Member: second + group.MemberID(index), ID: testRunID}, &response)
	}
}

func (s *State) receiveRecords(records ...Evidence) {
	for index, record := range records {
		s.RecordWitnessResponse(s.witnesses.remote[index], s.GetNonce(), record, false)
		s.LearnEvidence(record)
	}
}

func TestRoundEndsOnlyWithTheRequiredResponses(t *testing.T) {
	const atOnce, afterTimeout, never = "at once", "after the timeout", "never"
	rebooted, wiped := PollResponse{Last: testPosition, IsVoter: true}, PollResponse{IsVoter: true}
	restarted := PollResponse{Last: testPosition, IsVoter: true, IsProven: true}
	running := PollResponse{Last: testPosition, IsVoter: true, IsProven: true, IsActive: true}
	swapping := restarted
	swapping.Pending = []group.Membership{{Version: 1, Outgoing: []group.MemberID{self, second, third}, Voters: []group.MemberID{second, third, 4}}}
	record := Evidence{Committed: testPosition}
	for _, test := range []struct {
		name      string
		stored    Watermark
		responses []PollResponse
		records   []Evidence
		expected  string
	}{
		{"a restart alone", matchingWatermark, nil, []Evidence{record, record, record}, never},
		{"two restarts", matchingWatermark, []PollResponse{restarted}, []Evidence{record, record, record}, atOnce},
		{"two restarts during a cut", matchingWatermark, []PollResponse{restarted}, nil, afterTimeout},
		{"two restarts during a swap", matchingWatermark, []PollResponse{swapping}, nil, never},
		{"a disk behind its watermark", Watermark{Member: self, RunID: testRunID, Sequence: testSequence + 1}, []PollResponse{running}, nil, never},
		{"a reboot", Watermark{}, []PollResponse{running, running}, nil, atOnce},
		{"a reboot while a voter is down", Watermark{}, []PollResponse{running}, []Evidence{record, record, record}, never},
		{"a power loss", Watermark{}, []PollResponse{rebooted, rebooted}, []Evidence{record, record, record}, atOnce},
		{"a power loss and a stopped witness", Watermark{}, []PollResponse{rebooted, wiped}, []Evidence{record, record}, afterTimeout},
		{"a power loss during a cut", Watermark{}, []PollResponse{rebooted, rebooted}, []Evidence{record}, never},
		{"a power loss and new witnesses", Watermark{}, []PollResponse{rebooted, rebooted}, []Evidence{record, {}, {}}, never},
		{"two empty disks", matchingWatermark, []PollResponse{wiped, wiped}, []Evidence{record, record, record}, never},
	} {
		s, _ := startState(test.stored)
		s.receiveResponses(test.responses...)
		s.receiveRecords(test.records...)
		actual := never
		if s.Decide(0).Outcome == OutcomeComplete {
			actual = atOnce
		} else if s.Decide(testTimeout).Outcome == OutcomeComplete {
			actual = afterTimeout
		}
		if actual != test.expected {
			t.Errorf("%s: the round ends %s, expected %s", test.name, actual, test.expected)
		}
	}
}

func TestReplicaCatchesUpToTheLongestLog(t *testing.T) {
	s, replica := startState(Watermark{})
	longest := group.Position{Term: 3, Index: 12}
	s.receiveResponses(
		PollResponse{Term: 5, Last: testPosition, IsVoter: true, IsProven: true, IsActive: true},
		PollResponse{Term: 3, Last: longest, IsVoter: true, IsProven: true, IsActive: true})
	if term := s.CompleteRound(s.Decide(0)); term != 5 {
		t.Errorf("term=%d, expected 5", term)
	}
	if s.CheckCaughtUp() || s.CanCampaign() || s.IsElectable(testPosition) || !s.IsElectable(longest) {
		t.Errorf("a log that ends before target=%v can lead, or one that reaches it cannot", longest)
	}
	if replica.applied.Position = longest; !s.CheckCaughtUp() || !s.CanCampaign() || !s.IsProven() {
		t.Errorf("the replica has not recovered at target=%v", longest)
	}
}

func TestHistoriesAreComparedByTheirRecords(t *testing.T) {
	s, _ := startState(matchingWatermark)
	for _, test := range []struct {
		index    uint64
		records  RecordPrefix
		expected historyRelation
	}{
		{5, makePrefix(50), relationCovered}, {20, makePrefix(50), relationCovered},
		{10, makePrefix(100), relationCovered}, {10, RecordPrefix{}, relationCovered},
		{20, makePrefix(100), relationAhead}, {20, makePrefix(200), relationAhead}, {20, RecordPrefix{}, relationAhead},
		{10, makePrefix(200), relationConflicting}, {5, RecordPrefix{50, 1}, relationConflicting}, {20, RecordPrefix{100, 1}, relationConflicting},
	} {
		if actual := s.compareHistory(CommitPoint{group.Position{Term: 2, Index: test.index}, test.records}); actual != test.expected {
			t.Errorf("test=%+v: relation=%d", test, actual)
		}
	}
}

func TestOneRecordHaltsARestoredShardAndHoldsItsNeighbor(t *testing.T) {
	restarted := PollResponse{Last: testPosition, IsVoter: true, IsProven: true}
	s, _ := startState(matchingWatermark)
	s.receiveResponses(restarted, restarted)
	s.receiveRecords(Evidence{Committed: group.Position{Term: 2, Index: 11}})
	s.Decide(0)
	s.receiveResponses(restarted, restarted)
	if _, err := s.DecideVouch(0); !s.CheckForLostLog(s.Decide(0)) || err == nil {
		t.Fatalf("isHalted=%t vouchError=%v, expected a halt that no vouch ends", s.IsHalted(), err)
	}
	neighbor, replica := startState(matchingWatermark)
	replica.neighbors = []*State{s}
	neighbor.receiveResponses(restarted, restarted)
	if neighbor.Decide(0); neighbor.Decide(testTimeout).Outcome == OutcomeComplete {
		t.Error("the neighbor of a halted replica has completed its round")
	}
}

func TestVouchNeedsARecentQuorum(t *testing.T) {
	s, _ := startState(Watermark{})
	_, aloneErr := s.DecideVouch(0)
	s.receiveResponses(PollResponse{Last: testPosition, IsVoter: true})
	_, recentErr := s.DecideVouch(0)
	if _, oldErr := s.DecideVouch(testTimeout); aloneErr == nil || recentErr != nil || oldErr == nil {
		t.Errorf("aloneErr=%v recentErr=%v oldErr=%v, expected only recentErr to be nil", aloneErr, recentErr, oldErr)
	}
}

func TestLaterRunVoidsTheProofAndTheRound(t *testing.T) {
	s, _ := startState(matchingWatermark)
	earlier := PollResponse{Nonce: s.GetNonce()}
	s.MergeRuns(group.Run{Member: self, ID: 2 * testRunID})
	if !s.RestartSupersededRun() || s.IsProven() || s.GetRunID() <= 2*testRunID || s.RecordResponse(0, group.Run{Member: second}, &earlier) {
		t.Errorf("isProven=%t runID=%#x, expected a later run without proof that ignores earlier responses", s.IsProven(), s.GetRunID())
	}
}

func TestRoundThatReplacesTheTargetDoesNotWaitForWitnessesAgain(t *testing.T) {
	restarted := PollResponse{Last: testPosition, IsVoter: true, IsProven: true}
	s, _ := startState(matchingWatermark)
	s.receiveResponses(restarted, PollResponse{Last: group.Position{Term: 3, Index: 11}, IsVoter: true})
	s.Decide(0)
	s.CompleteRound(s.Decide(testTimeout))
	s.RepeatRound() // The third voter has failed with the only copy of the target.
	s.receiveResponses(restarted)
	if outcome := s.Decide(testTimeout).Outcome; outcome != OutcomeComplete {
		t.Errorf("outcome=%d, expected %d", outcome, OutcomeComplete)
	}
}

func TestCommitAfterTheVotersRespondedIsNoLoss(t *testing.T) {
	later := group.Position{Term: 2, Index: 11}
	response := PollResponse{Last: testPosition, IsVoter: true, IsProven: true}
	s, _ := startState(matchingWatermark)
	s.receiveResponses(response, response)
	s.receiveRecords(Evidence{Committed: later}, Evidence{}, Evidence{})
	if outcome := s.Decide(0).Outcome; outcome != OutcomePollAgain {
		t.Fatalf("outcome=%d, expected %d", outcome, OutcomePollAgain)
	}
	response.Last = later
	s.receiveResponses(response, response)
	if decision := s.Decide(0); decision.Outcome != OutcomeComplete || s.CheckForLostLog(decision) {
		t.Errorf("outcome=%d isHalted=%t, expected %d and no halt", decision.Outcome, s.IsHalted(), OutcomeComplete)
	}
}
