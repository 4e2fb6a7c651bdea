package shard

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

// startSiteWithMachineIDs starts three nodes and spareCount witnesses, on file systems with birth times.
func startSiteWithMachineIDs(t *testing.T, spareCount int) *testSite {
	s := newTestSite(t, 1, newTestCluster(3, spareCount, 3))
	for _, node := range s.nodes {
		node.births, node.machineID = map[string]int64{}, fmt.Sprint("machine-", node.id)
	}
	s.startAll()
	s.runFor(3 * time.Second)
	s.requireSteadyState(0)
	return s
}

// moveToNewMachine stops the node, and gives it a copy of its files or a clone of its volume. The former machine keeps
// its directory and its watermarks.
func (n *testNode) moveToNewMachine(isCopy bool) (moveBack func()) {
	n.kill()
	fs, births, watermarks, machineID := n.fs.Clone(), maps.Clone(n.births), n.watermarks, n.machineID
	if n.watermarks, n.machineID = (MemoryWatermarks{}), "new-"+machineID; isCopy {
		n.restoreFiles(fs, "")
	}
	return func() {
		n.kill()
		n.fs, n.births, n.watermarks, n.machineID = fs, births, watermarks, machineID
	}
}

// The site's model fails the test if the former machine and node 1 lose a write of nodes 0 and 2.
func TestVouchForAMovedDiskSkipsNoVoter(t *testing.T) {
	for _, isCopy := range []bool{true, false} {
		t.Run(fmt.Sprint("isCopy=", isCopy), func(t *testing.T) {
			s := startSiteWithMachineIDs(t, 0)
			s.nodes[1].kill()
			moveBack := s.nodes[0].moveToNewMachine(isCopy)
			var err error
			for range 2 { // A reboot does not hide the move.
				s.nodes[0].crash()
				s.nodes[0].start()
				s.runFor(2 * time.Second)
				err = s.nodes[0].vouch()
				s.runFor(2 * time.Second)
			}
			s.nodes[2].kill()
			moveBack()
			s.runFor(time.Second) // Drops the messages in flight.
			s.nodes[0].start()
			s.nodes[1].start()
			s.runFor(3 * time.Second)
			if err == nil || !strings.Contains(err.Error(), "could later resume with voters=[fra-1]") {
				t.Fatalf("err=%v, expected a refusal that names the skipped voter", err)
			}
			s.startAll()
			s.requireSteadyState(5 * time.Second)
		})
	}
}

func TestMovedDiskResumesBesideAnEmptyDirectory(t *testing.T) {
	for _, isCopy := range []bool{true, false} {
		t.Run(fmt.Sprint("isCopy=", isCopy), func(t *testing.T) {
			s := startSiteWithMachineIDs(t, 0)
			s.nodes[1].crash()
			s.nodes[0].moveToNewMachine(isCopy)
			s.nodes[1].fs, s.nodes[1].births = disk.NewMemoryFS(), map[string]int64{}
			s.startAll()
			if s.runFor(2 * time.Second); isCopy { // A copy beside an empty disk is no quorum of logs.
				s.nodes[0].requireVouch()
				s.runFor(time.Second)
			}
			s.waitForCommit(2*time.Second, 0)
		})
	}
}

func TestVouchSkipsAVoterOnceTheMovedDiskHasRecovered(t *testing.T) {
	s := startSiteWithMachineIDs(t, 0)
	s.nodes[0].moveToNewMachine(true)
	s.startAll()
	s.runFor(time.Second)
	s.requireSteadyState(5 * time.Second)
	s.nodes[1].crash()
	s.nodes[0].crash()
	s.nodes[0].start()
	s.runFor(2 * time.Second)
	s.nodes[0].requireVouch()
	s.waitForCommit(2*time.Second, 0)
}

func TestVouchForMovedCopiesNeedsAWitness(t *testing.T) {
	for _, test := range []struct {
		spareCount, movedCount int
		isRefused              bool
	}{{0, 2, true}, {0, 3, true}, {1, 4, true}, {1, 3, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			s := startSiteWithMachineIDs(t, test.spareCount)
			var moveBacks []func()
			for _, node := range s.nodes[:test.movedCount] {
				moveBacks = append(moveBacks, node.moveToNewMachine(true))
			}
			s.startAll()
			s.runFor(2 * time.Second)
			for _, node := range s.nodes[:min(test.movedCount, 3)] {
				if err := node.vouch(); (err != nil) != test.isRefused {
					t.Errorf("node=%d has err=%v, expected isRefused=%t", node.id, err, test.isRefused)
				}
			}
			s.runFor(3 * time.Second)
			for _, moveBack := range moveBacks {
				moveBack()
			}
			s.runFor(time.Second) // Drops the messages in flight.
			s.startAll()
			if test.isRefused {
				s.requireSteadyState(5 * time.Second)
			} else if s.runFor(3 * time.Second); s.findLeader(0) != nil {
				t.Error("shard 0 has a leader on the former machines")
			}
		})
	}
}
