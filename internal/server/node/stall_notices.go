package node

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// stallNotices passes the stalls of this node's followers to its clients. A client calls each broker too rarely to find
// a stall by itself without delaying a noticeable share of its calls. See journal/pool-affinity.md.
type stallNotices struct {
	// output is unbuffered, so that no notice is delivered late.
	output       chan topology.NodeID
	nextNoticeAt map[topology.NodeID]time.Duration
}

func newStallNotices() stallNotices {
	return stallNotices{output: make(chan topology.NodeID), nextNoticeAt: map[topology.NodeID]time.Duration{}}
}

// sendNotices never blocks. The next loop iteration repeats a notice that found no receiver.
func (notices stallNotices) sendNotices(now time.Duration, stalledNodes []topology.NodeID) {
	for _, id := range stalledNodes {
		if now >= notices.nextNoticeAt[id] {
			select {
			case notices.output <- id:
				notices.nextNoticeAt[id] = now + linestream.StallNoticeInterval
			default:
			}
		}
	}
}

// GetStallNotices returns the channel that names each node of this site as it stalls.
func (node *Node) GetStallNotices() <-chan topology.NodeID { return node.stallNotices.output }
