package shard

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// Clones of two volumes need no vouch, and the former machines keep their watermarks. See journal/bug-vouch-after-a-move.md.
func TestKnownBugFormerMachinesResumeAfterTwoVolumesMovedAtOnce(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "has a second leader", func(t *testing.T) {
		s := startSiteWithMachineIDs(t, 0)
		moveBacks := []func(){s.nodes[0].moveToNewMachine(false), s.nodes[1].moveToNewMachine(false)}
		s.startAll()
		s.runFor(2 * time.Second)
		s.requireSteadyState(5 * time.Second)
		s.nodes[2].kill()
		for _, moveBack := range moveBacks {
			moveBack()
		}
		s.runFor(time.Second) // Drops the messages in flight.
		s.nodes[0].start()
		s.nodes[1].start()
		s.runFor(3 * time.Second)
	})
}
