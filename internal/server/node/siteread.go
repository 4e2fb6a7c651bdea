package node

import "github.com/escrowd/escrowd/internal/cluster/protocol"

// startSiteRead implements engine.Config.ReadSite. The aggregator submits requests to this node and
// waits for them, so it must run off the loop.
func (node *Node) startSiteRead(request protocol.Request, respond func(*protocol.Response)) {
	executor := node.executor
	go func() {
		response := node.aggregator.ReadSite(request.Query)
		node.inbox.addCallback(func() {
			if !executor.isStopped {
				respond(&response)
			}
		})
	}()
}
