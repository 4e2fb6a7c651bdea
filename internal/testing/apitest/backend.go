// Package apitest provides a scripted node for the tests of the HTTP API and its clients.
package apitest

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/base/admission"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Backend implements httpapi.Backend with a function in place of the shards.
type Backend struct {
	Cluster *topology.Cluster
	Node    topology.NodeID
	// Respond is called concurrently. It may block to imitate a slow or unreachable shard.
	Respond func(protocol.Request) protocol.Response
	// Observe, unless it is nil, precedes Respond for a request from a stream.
	Observe func(submission *protocol.Submission, index int)
	// ShedClass, unless it is nil, is the most urgent class for which the backend has no room.
	ShedClass atomic.Pointer[admission.Class]
	// IsFull makes the backend overloaded.
	IsFull       atomic.Bool
	StallNotices chan topology.NodeID
	// ServingMapVersion can exceed the version of Cluster.
	ServingMapVersion atomic.Uint32
	IsMapUnconfirmed  atomic.Bool
	// LowSpaceShards are reported as having too little disk space.
	LowSpaceShards []topology.ShardID
}

// RespondWithSuccess responds as a cluster would whose every shard has 10 units of each pool, 4 of them allocated.
func RespondWithSuccess(request protocol.Request) protocol.Response {
	grant := protocol.Grant{ID: "g", Pool: "show", Quantity: 2, Remaining: 2, Outcome: protocol.OutcomeGranted, State: protocol.StateConfirmed}
	if request.TTLMillis != 0 {
		grant.ExpiresAtMillis = 1_800_000_000_123
	}
	response := protocol.Response{Code: protocol.CodeOK, Grant: grant, Released: 1}
	if query := request.Query; query != nil {
		response.Report = &protocol.Report{Grants: []protocol.Grant{grant}}
		event := protocol.Event{Position: query.Position, Type: protocol.EventReleased, Pool: "show", Quantity: 1, GrantID: "g", ChangeID: "r"}
		response.Report.Events = &protocol.EventPage{NextPosition: query.Position + 1}
		response.Report.Events.Encoded, _ = event.MarshalMsg(nil)
		pools := query.Pools
		if len(pools) == 0 {
			pools = []string{"show"}
		}
		for _, pool := range pools {
			response.Report.Pools = append(response.Report.Pools, protocol.PoolCounters{Pool: pool, Limit: 10, Allocated: 4, Held: 1, Free: 6})
		}
	}
	return response
}

// NewCluster returns a layout with shardCount shards and nodes in each site. Nodes have no addresses.
func NewCluster(shardCount int, siteNames ...string) *topology.Cluster {
	cluster := &topology.Cluster{ID: "test", ReplicaCount: 3}
	for _, siteName := range siteNames {
		site := topology.Site{Name: siteName, ShardCount: shardCount}
		for index := range shardCount {
			name := fmt.Sprintf("%s-%d", siteName, index)
			site.Nodes = append(site.Nodes, topology.Node{Name: name, Host: name})
		}
		cluster.Sites = append(cluster.Sites, site)
	}
	return cluster
}

// Listen gives a node a client address on loopback.
func Listen(t testing.TB, node *topology.Node) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	reservePort(t, listener)
	node.ClientAddress, node.PeerAddress = listener.Addr().String(), "127.0.0.1:1"
	return listener
}

// reservePort holds one connection of listener until the test ends. After a test closes the listener, the kernel
// would otherwise give its port to a concurrent test, which would receive the dials to the stopped node.
func reservePort(t testing.TB, listener net.Listener) {
	t.Helper()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialed.Close() })
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = accepted.(*net.TCPConn).SetLinger(0) // TIME_WAIT would hold the port for a minute more.
		accepted.Close()
	})
}

// Server is the part of httpapi.Server that Serve uses.
type Server interface {
	Serve(net.Listener) error
	Shutdown(context.Context) error
}

// Serve runs server until the test ends.
func Serve(t testing.TB, server Server, listener net.Listener) {
	var running sync.WaitGroup
	running.Go(func() { _ = server.Serve(listener) }) // A failure shows in the test's requests.
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()), 100*time.Millisecond)
		defer cancel()
		_ = server.Shutdown(ctx) // Tests may leave requests blocked.
		listener.Close()
		running.Wait()
	})
}

// Execute responds to the requests in order.
func (backend *Backend) Execute(requests []protocol.Request, responses []protocol.Response) {
	for index, request := range requests {
		responses[index] = backend.Respond(request)
	}
}

// Submit responds to the requests concurrently.
func (backend *Backend) Submit(requests []protocol.Request, responses []protocol.Response, completed chan<- int) {
	for index, request := range requests {
		go func() {
			responses[index] = backend.Respond(request)
			if report := responses[index].Report; request.Query != nil && request.Query.Since != nil && report != nil && report.Changes == nil {
				responses[index].Report = backend.convertToSnapshot(report, *request.Query.Since)
			}
			completed <- index
		}()
	}
}

// convertToSnapshot lets Respond give the cluster's totals as Report.Pools. All free units are in the first site.
func (backend *Backend) convertToSnapshot(report *protocol.Report, since protocol.ChangePosition) *protocol.Report {
	page := &protocol.ChangePage{Next: protocol.ChangePosition{Epoch: since.Epoch + 1}}
	for _, site := range backend.Cluster.Sites {
		page.Sites = append(page.Sites, protocol.SiteCoverage{Name: site.Name, IsComplete: !report.Incomplete})
	}
	for index := range report.Pools {
		figures := protocol.MakePoolFigures(&report.Pools[index], true)
		figures.FreeBySite = []int64{figures.Free}
		page.AddPool(figures)
	}
	return &protocol.Report{Changes: page, MapVersion: report.MapVersion}
}

// SubmitObserved responds to the requests concurrently.
func (backend *Backend) SubmitObserved(submission *protocol.Submission) {
	observer, wakeup := submission.Observer, submission.Wakeup
	for index, request := range submission.Requests {
		go func() {
			if backend.Observe != nil {
				backend.Observe(submission, index)
			}
			submission.Responses[index] = backend.Respond(request)
			observer.ObserveResponses([]int{index})
			wakeup.Signal()
		}()
	}
}

// GetCluster returns backend.Cluster.
func (backend *Backend) GetCluster() *topology.Cluster { return backend.Cluster }

// SelectShards always selects the shard with the node's index.
func (backend *Backend) SelectShards(_ string, count int) []topology.ShardID {
	return slices.Repeat([]topology.ShardID{topology.MakeShardID(backend.Node.GetSiteIndex(), backend.Node.GetIndex())}, count)
}

// GetStallNotices returns backend.StallNotices.
func (backend *Backend) GetStallNotices() <-chan topology.NodeID { return backend.StallNotices }

// IsReady returns true.
func (*Backend) IsReady() bool { return true }

// GetRoom returns 0 if IsFull is set, or if ShedClass is at most class.
func (backend *Backend) GetRoom(class admission.Class) int {
	if shedClass := backend.ShedClass.Load(); backend.IsFull.Load() || shedClass != nil && *shedClass <= class {
		return 0
	}
	return math.MaxInt
}

// GetStreamRoom is GetRoom.
func (backend *Backend) GetStreamRoom(class admission.Class) int { return backend.GetRoom(class) }

// GetNodeID returns backend.Node.
func (backend *Backend) GetNodeID() topology.NodeID { return backend.Node }

// SurveyNodes reports every node as ready, and only this node's replicas.
func (backend *Backend) SurveyNodes() map[topology.NodeID]*protocol.NodeReport {
	reports := map[topology.NodeID]*protocol.NodeReport{}
	for _, id := range backend.Cluster.ListNodes() {
		reports[id] = &protocol.NodeReport{Version: "test", IsReady: true, Map: protocol.MapReport{KnownMapVersion: backend.ServingMapVersion.Load()}}
	}
	reports[backend.Node].Replicas = backend.GetStatus().Replicas
	return reports
}

// GetStatus reports every shard at its preferred node, one link and one replica.
func (backend *Backend) GetStatus() protocol.NodeStatus {
	status := protocol.NodeStatus{
		Node:     backend.Node,
		Links:    []protocol.LinkStatus{{Peer: backend.Node, Reachable: true, RoundTrip: time.Millisecond}},
		Replicas: []protocol.ReplicaStatus{{Role: "leader", Term: 1, Voters: []topology.NodeID{backend.Node}, Copy: &protocol.CopyStatus{}}},
		Counters: protocol.Counters{PeerMessagesSent: 7},
		Disk:     &protocol.DiskSpace{SizeBytes: 100, AvailableBytes: 50},
	}
	status.ServingMapVersion, status.ConfiguredMapVersion = backend.ServingMapVersion.Load(), backend.Cluster.GetMapVersion()
	status.KnownMapVersion, status.IsMapUnconfirmed = status.ServingMapVersion, backend.IsMapUnconfirmed.Load()
	for _, shard := range backend.Cluster.ListShards() {
		status.Shards = append(status.Shards, protocol.ShardStatus{Shard: shard, Leader: shard.GetPreferredNode(), Term: 1, IsSpaceLow: slices.Contains(backend.LowSpaceShards, shard)})
	}
	return status
}

// RaiseClusterVersion does nothing.
func (*Backend) RaiseClusterVersion(protocol.Version) {}

// Bootstrap reports that every shard exists.
func (*Backend) Bootstrap(bool) (map[topology.ShardID]string, error) {
	return map[topology.ShardID]string{}, nil
}

// Vouch accepts only the shard that the node prefers.
func (backend *Backend) Vouch(shard topology.ShardID) error {
	if shard.GetPreferredNode() != backend.Node {
		return errors.New("the shard is not stalled on this node")
	}
	return nil
}
