package transport

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestProcessAtTheConfiguredAddressGetsThePayloads(t *testing.T) {
	t.Parallel()
	const observerID, replacedID topology.NodeID = 0, 1
	for _, order := range []string{"successor dials first", "observer dials first", "former dials first", "address changes last"} {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			network := newTestNetwork(t, networkOptions{siteCount: 1, nodesPerSite: 2, useTLS: true})
			formerListener, outdated := apitest.Listen(t, &topology.Node{}), *network.file.Cluster
			outdated.Sites = slices.Clone(outdated.Sites)
			outdated.Sites[0].Nodes = slices.Clone(outdated.Sites[0].Nodes)
			outdated.GetNode(replacedID).PeerAddress = formerListener.Addr().String()
			var isAnswered atomic.Bool
			var misdirectedCount atomic.Int32
			// The former process has the same configuration and certificate as its successor.
			former := network.startNode(replacedID, func(config *Config) { config.Listener = formerListener }, withReceive(func(_ topology.NodeID, payload []byte) {
				if string(payload) == "retired" {
					isAnswered.Store(true)
				} else {
					misdirectedCount.Add(1)
				}
			}))
			network.startNode(replacedID)
			observer := network.startNode(observerID, func(config *Config) {
				config.AnswerFormerProcess = func(topology.NodeID, []byte) []byte { return []byte("retired") }
				if order == "address changes last" {
					config.Cluster = &outdated
				}
			})
			switch order {
			case "successor dials first":
				network.requireResponse(replacedID, observerID, testTimeout)
			case "observer dials first":
				network.requireResponse(observerID, replacedID, testTimeout)
			case "address changes last":
				network.waitUntil("the observer has dialled the former address", func() bool {
					observer.getPeer(replacedID).keepConnected(observer.getNow())
					return observer.getPeer(replacedID).isUsable()
				})
				observer.SetCluster(network.file.Cluster)
			}
			network.waitUntil("the former process is answered", func() bool {
				former.Send(observerID, []byte("outdated"))
				return isAnswered.Load()
			})
			for range 20 {
				former.Send(observerID, []byte("outdated"))
				network.requireResponse(observerID, replacedID, testTimeout)
				network.requireResponse(replacedID, observerID, testTimeout)
			}
			if count := misdirectedCount.Load(); count != 0 {
				t.Errorf("the former process got count=%d payloads of its successor", count)
			}
		})
	}
}
