package shard

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// testPoller is a restarted voter with three remote witnesses. It has no neighbor, and gets only the test's responses.
type testPoller struct{ *replica }

func startTestPoller(t *testing.T, stopNode func(*testNode)) testPoller {
	s := newTestSite(t, 1, newTestCluster(3, 0, 3))
	s.writeInterval = 0
	s.startAll()
	s.runFor(2 * time.Second)
	stopNode(s.nodes[0])
	s.nodes[0].start()
	m := s.nodes[0].manager
	m.replicas = m.replicas[:1]
	r := m.replicas[0]
	r.recovery.Witnesses = recovery.WitnessSet{Remote: []topology.NodeID{topology.MakeNodeID(1, 0), topology.MakeNodeID(1, 1), topology.MakeNodeID(1, 2)}}
	return testPoller{r}
}

func (p testPoller) receiveResponses(responses ...recovery.PollResponse) {
	for index, response := range responses {
		sender := group.MakeMemberID(0, topology.NodeID(1+index))
		response.Nonce, response.IsVoter = p.recovery.Nonce, true
		p.receivePollResponse(&envelope{From: sender, RunID: p.recovery.Runs.GetID(sender), PollResponse: &response})
	}
}

func (p testPoller) receiveRecords(positions ...group.Position) {
	for index, committed := range positions {
		p.receiveWitnessResponse(p.recovery.Witnesses.Remote[index], &witnessMessage{Nonce: p.recovery.WitnessNonce, Evidence: recovery.Evidence{Committed: committed}})
	}
}

func (p testPoller) advanceClock(duration time.Duration) {
	p.manager.clock += duration
	p.completePollRound()
}

func TestRoundEndsOnlyWithTheRequiredResponses(t *testing.T) {
	const atOnce, afterTimeout, never = "at once", "after the timeout", "never"
	restart, reboot := (*testNode).kill, (*testNode).crash
	loseWrite := func(node *testNode) {
		stored := node.manager.loadWatermark(0)
		stored.Sequence++
		node.manager.writeWatermark(0, &stored)
		node.kill()
	}
	sample := startTestPoller(t, restart)
	last, voters := sample.raft.GetLast(), sample.recovery.Newest.Voters
	rebooted, wiped, restarted := recovery.PollResponse{Last: last}, recovery.PollResponse{}, recovery.PollResponse{Last: last, IsProven: true}
	running, swapping := recovery.PollResponse{Last: last, IsProven: true, HasPassedPoll: true, IsActive: true}, restarted
	swapping.Pending = []group.Membership{{Version: 1, Outgoing: voters, Voters: []group.MemberID{voters[1], voters[2], group.MakeMemberID(1, 3)}}}
	for _, test := range []struct {
		name      string
		stopNode  func(*testNode)
		responses []recovery.PollResponse
		records   []group.Position
		expected  string
	}{
		{"a restart alone", restart, nil, []group.Position{last, last, last}, never},
		{"two restarts", restart, []recovery.PollResponse{restarted}, []group.Position{last, last, last}, atOnce},
		{"two restarts during a cut", restart, []recovery.PollResponse{restarted}, nil, never},
		{"one restart during a cut", restart, []recovery.PollResponse{running}, nil, afterTimeout},
		{"two restarts during a swap", restart, []recovery.PollResponse{swapping}, []group.Position{last, last, last}, never},
		{"a disk behind its watermark", loseWrite, []recovery.PollResponse{running}, nil, never},
		{"a reboot", reboot, []recovery.PollResponse{running, running}, nil, atOnce},
		{"a reboot while a voter is down", reboot, []recovery.PollResponse{running}, []group.Position{last, last, last}, never},
		{"a power loss", reboot, []recovery.PollResponse{rebooted, rebooted}, []group.Position{last, last, last}, atOnce},
		{"a power loss and a stopped witness", reboot, []recovery.PollResponse{rebooted, wiped}, []group.Position{last, last}, never},
		{"a power loss and a wiped witness", reboot, []recovery.PollResponse{rebooted, wiped}, []group.Position{last, last, {}}, atOnce},
		{"two restarts and a stopped witness", restart, []recovery.PollResponse{restarted}, []group.Position{last, last}, afterTimeout},
		{"a power loss during a cut", reboot, []recovery.PollResponse{rebooted, rebooted}, []group.Position{last}, never},
		{"a power loss and new witnesses", reboot, []recovery.PollResponse{rebooted, rebooted}, []group.Position{last, {}, {}}, never},
		{"two empty disks", restart, []recovery.PollResponse{wiped, wiped}, []group.Position{last, last, last}, never},
	} {
		p, actual := startTestPoller(t, test.stopNode), never
		p.receiveResponses(test.responses...)
		if p.receiveRecords(test.records...); p.recovery.IsComplete {
			actual = atOnce
		} else if p.advanceClock(recovery.WitnessTimeout); p.recovery.IsComplete {
			actual = afterTimeout
		}
		if actual != test.expected {
			t.Errorf("%s: the round ends %s, expected %s", test.name, actual, test.expected)
		}
	}
}

func TestReplicaCatchesUpToTheLongestLog(t *testing.T) {
	p := startTestPoller(t, (*testNode).crash)
	last := p.raft.GetLast()
	longest := group.Position{Term: 3, Index: last.Index + 2}
	p.receiveResponses(recovery.PollResponse{Term: 5, Last: last, IsProven: true, IsActive: true}, recovery.PollResponse{Term: 3, Last: longest, IsProven: true, IsActive: true})
	if p.raft.GetTerm() != 5 || p.recovery.Phase != recovery.PhaseCatchingUp || p.canCampaign() || p.recovery.IsElectable(last) || !p.recovery.IsElectable(longest) {
		t.Errorf("term=%d phase=%d target=%v, expected term=5 and a wait for target=%v", p.raft.GetTerm(), p.recovery.Phase, p.recovery.Target, longest)
	}
}

func TestHistoriesAreComparedByTheirRecords(t *testing.T) {
	r := startTestSite(t, 3, 0).nodes[0].manager.findReplica(0)
	applied, length := r.state.applied.Index, r.state.recordLength
	shorter, equal, longer := r.readRecordPrefix(length/2), r.readRecordPrefix(length), recovery.RecordPrefix{Length: 2 * length}
	for _, test := range []struct {
		index    uint64
		records  recovery.RecordPrefix
		expected historyRelation
	}{
		{applied - 1, shorter, relationCovered}, {applied + 1, shorter, relationCovered},
		{applied, equal, relationCovered}, {applied, recovery.RecordPrefix{}, relationCovered},
		{applied + 1, equal, relationAhead}, {applied + 1, longer, relationAhead}, {applied + 1, recovery.RecordPrefix{}, relationAhead},
		{applied, longer, relationConflicting},
		{applied - 1, recovery.RecordPrefix{Length: shorter.Length, Checksum: ^shorter.Checksum}, relationConflicting},
		{applied + 1, recovery.RecordPrefix{Length: length, Checksum: ^equal.Checksum}, relationConflicting},
	} {
		if actual := r.compareHistory(recovery.CommitPoint{Position: group.Position{Term: 2, Index: test.index}, Records: test.records}); actual != test.expected {
			t.Errorf("test=%+v: relation=%d", test, actual)
		}
	}
}

func TestLaterRunVoidsTheProofAndTheRound(t *testing.T) {
	p := startTestPoller(t, (*testNode).kill)
	nonce, laterID := p.recovery.Nonce, p.recovery.RunID+1<<32
	if p.learnRuns(group.RunTable{{Member: p.id, ID: laterID}}); p.recovery.IsProven || p.recovery.RunID <= laterID || p.recovery.Nonce == nonce {
		t.Errorf("isProven=%t runID=%#x, expected a later run without proof, and another nonce", p.recovery.IsProven, p.recovery.RunID)
	}
}

func TestRoundThatReplacesTheTargetDoesNotWaitForWitnessesAgain(t *testing.T) {
	p := startTestPoller(t, (*testNode).kill)
	running := recovery.PollResponse{Last: p.raft.GetLast(), IsProven: true, HasPassedPoll: true}
	p.receiveResponses(running, recovery.PollResponse{Last: group.Position{Term: 3, Index: running.Last.Index + 1}})
	if p.advanceClock(recovery.WitnessTimeout); p.recovery.Phase != recovery.PhaseCatchingUp {
		t.Fatalf("phase=%d, expected %d", p.recovery.Phase, recovery.PhaseCatchingUp)
	}
	p.repeatPoll() // The third voter has failed with the only copy of the target.
	if p.receiveResponses(running); p.recovery.Phase != recovery.PhaseActive {
		t.Errorf("phase=%d, expected %d", p.recovery.Phase, recovery.PhaseActive)
	}
}
