package shard

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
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
	r.witnesses = witnessSet{remote: []topology.NodeID{topology.MakeNodeID(1, 0), topology.MakeNodeID(1, 1), topology.MakeNodeID(1, 2)}}
	return testPoller{r}
}

func (p testPoller) receiveResponses(responses ...pollAnswer) {
	for index, response := range responses {
		sender := makeMemberID(0, topology.NodeID(1+index))
		response.Nonce, response.IsVoter = p.recovery.nonce, true
		p.receivePollAnswer(&envelope{From: sender, RunID: p.runs.getID(sender), PollAnswer: &response})
	}
}

func (p testPoller) receiveRecords(positions ...position) {
	for index, committed := range positions {
		p.receiveWitnessResponse(p.witnesses.remote[index], &witnessMessage{Nonce: p.recovery.witnessNonce, Evidence: evidence{Committed: committed}})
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
	last, voters := sample.log.getLast(), sample.newest.Voters
	rebooted, wiped, restarted := pollAnswer{Last: last}, pollAnswer{}, pollAnswer{Last: last, IsProven: true}
	running, swapping := pollAnswer{Last: last, IsProven: true, HasPassedPoll: true, IsActive: true}, restarted
	swapping.Pending = []membership{{Version: 1, Outgoing: voters, Voters: []memberID{voters[1], voters[2], makeMemberID(1, 3)}}}
	for _, test := range []struct {
		name      string
		stopNode  func(*testNode)
		responses []pollAnswer
		records   []position
		expected  string
	}{
		{"a restart alone", restart, nil, []position{last, last, last}, never},
		{"two restarts", restart, []pollAnswer{restarted}, []position{last, last, last}, atOnce},
		{"two restarts during a cut", restart, []pollAnswer{restarted}, nil, never},
		{"one restart during a cut", restart, []pollAnswer{running}, nil, afterTimeout},
		{"two restarts during a swap", restart, []pollAnswer{swapping}, []position{last, last, last}, never},
		{"a disk behind its watermark", loseWrite, []pollAnswer{running}, nil, never},
		{"a reboot", reboot, []pollAnswer{running, running}, nil, atOnce},
		{"a reboot while a voter is down", reboot, []pollAnswer{running}, []position{last, last, last}, never},
		{"a power loss", reboot, []pollAnswer{rebooted, rebooted}, []position{last, last, last}, atOnce},
		{"a power loss and a stopped witness", reboot, []pollAnswer{rebooted, wiped}, []position{last, last}, afterTimeout},
		{"a power loss during a cut", reboot, []pollAnswer{rebooted, rebooted}, []position{last}, never},
		{"a power loss and new witnesses", reboot, []pollAnswer{rebooted, rebooted}, []position{last, {}, {}}, never},
		{"two empty disks", restart, []pollAnswer{wiped, wiped}, []position{last, last, last}, never},
	} {
		p, actual := startTestPoller(t, test.stopNode), never
		p.receiveResponses(test.responses...)
		if p.receiveRecords(test.records...); p.recovery.isComplete {
			actual = atOnce
		} else if p.advanceClock(witnessTimeout); p.recovery.isComplete {
			actual = afterTimeout
		}
		if actual != test.expected {
			t.Errorf("%s: the round ends %s, expected %s", test.name, actual, test.expected)
		}
	}
}

func TestReplicaCatchesUpToTheLongestLog(t *testing.T) {
	p := startTestPoller(t, (*testNode).crash)
	last := p.log.getLast()
	longest := position{Term: 3, Index: last.Index + 2}
	p.receiveResponses(pollAnswer{Term: 5, Last: last, IsProven: true, IsActive: true}, pollAnswer{Term: 3, Last: longest, IsProven: true, IsActive: true})
	if p.hardState.Term != 5 || p.phase != phaseCatchingUp || p.canCampaign() || p.isElectable(last) || !p.isElectable(longest) {
		t.Errorf("term=%d phase=%d target=%v, expected term=5 and a wait for target=%v", p.hardState.Term, p.phase, p.recovery.target, longest)
	}
}

func TestHistoriesAreComparedByTheirRecords(t *testing.T) {
	r := startTestSite(t, 3, 0).nodes[0].manager.findReplica(0)
	applied, length := r.state.applied.Index, r.state.recordLength
	shorter, equal, longer := r.readRecordPrefix(length/2), r.readRecordPrefix(length), recordPrefix{Length: 2 * length}
	for _, test := range []struct {
		index    uint64
		records  recordPrefix
		expected historyRelation
	}{
		{applied - 1, shorter, relationCovered}, {applied + 1, shorter, relationCovered},
		{applied, equal, relationCovered}, {applied, recordPrefix{}, relationCovered},
		{applied + 1, equal, relationAhead}, {applied + 1, longer, relationAhead}, {applied + 1, recordPrefix{}, relationAhead},
		{applied, longer, relationConflicting},
		{applied - 1, recordPrefix{shorter.Length, ^shorter.Checksum}, relationConflicting},
		{applied + 1, recordPrefix{length, ^equal.Checksum}, relationConflicting},
	} {
		if actual := r.compareHistory(commitPoint{position{Term: 2, Index: test.index}, test.records}); actual != test.expected {
			t.Errorf("test=%+v: relation=%d", test, actual)
		}
	}
}

func TestLaterRunVoidsTheProofAndTheRound(t *testing.T) {
	p := startTestPoller(t, (*testNode).kill)
	nonce, laterID := p.recovery.nonce, p.recovery.runID+1<<32
	if p.learnRuns(runTable{{Member: p.id, ID: laterID}}); p.isProven || p.recovery.runID <= laterID || p.recovery.nonce == nonce {
		t.Errorf("isProven=%t runID=%#x, expected a later run without proof, and another nonce", p.isProven, p.recovery.runID)
	}
}

func TestRoundThatReplacesTheTargetDoesNotWaitForWitnessesAgain(t *testing.T) {
	p := startTestPoller(t, (*testNode).kill)
	running := pollAnswer{Last: p.log.getLast(), IsProven: true, HasPassedPoll: true}
	p.receiveResponses(running, pollAnswer{Last: position{Term: 3, Index: running.Last.Index + 1}})
	if p.advanceClock(witnessTimeout); p.phase != phaseCatchingUp {
		t.Fatalf("phase=%d, expected %d", p.phase, phaseCatchingUp)
	}
	p.repeatPoll() // The third voter has failed with the only copy of the target.
	if p.receiveResponses(running); p.phase != phaseActive {
		t.Errorf("phase=%d, expected %d", p.phase, phaseActive)
	}
}
