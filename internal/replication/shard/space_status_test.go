package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

// A problem makes the node unready, which keeps a rolling update from stopping a second voter.
func TestReplicaWithoutDiskSpaceReportsAProblem(t *testing.T) {
	for name, exhaustSpace := range map[string]func(*testSite, *testNode){
		"entries": func(s *testSite, node *testNode) {
			node.setAvailableBytes(1 << 20)
			s.writeIgnoringSpaceLevel(time.Second, func(l *Leadership, index int) { l.PutRecord(fmt.Sprint("grant-", index), make([]byte, 8<<10)) })
		},
		"snapshot": func(s *testSite, node *testNode) {
			s.fillEachShard(2 << 20)
			emptyFS := disk.NewMemoryFS()
			emptyFS.SetFaults(disk.Faults{SizeBytes: 1 << 20})
			node.restartWith(emptyFS)
			s.runFor(2 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSiteOnVolumes(t, 100<<20)
			node := s.nodes[2]
			exhaustSpace(s, node)
			for range 2 * stallTimeout / tickInterval { // The shard is idle.
				if problem := node.manager.GetStatus()[0].Problem; !strings.HasPrefix(problem, "waiting for disk space") {
					t.Fatalf("problem=%q at time=%v, expected a lack of disk space", problem, s.now)
				}
				s.runFor(tickInterval)
			}
			node.setAvailableBytes(50 << 20)
			s.waitUntil(10*time.Second, "the replica has no problem", func() bool { return node.manager.GetStatus()[0].Problem == "" })
		})
	}
}
