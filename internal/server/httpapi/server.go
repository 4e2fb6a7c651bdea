// Package httpapi serves the public HTTP API of one node. Its Frontend gives package proxy the same routes,
// limits, parsers and problem documents.
package httpapi

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/escrowd/escrowd/internal/base/admission"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/dashboard"
	"github.com/escrowd/escrowd/internal/server/eventfeed"
	"github.com/escrowd/escrowd/internal/server/poolview"
)

// Backend is the node behind the API. Its methods are called from many goroutines at once.
type Backend interface {
	poolview.Backend
	// Execute blocks until responses[i] holds the result of requests[i] for every i. It may keep the requests'
	// strings and Query, but neither slice.
	Execute(requests []protocol.Request, responses []protocol.Response)
	// SubmitObserved returns at once. It uses submission until its last ObserveResponses.
	SubmitObserved(submission *protocol.Submission)
	GetNodeID() topology.NodeID
	// SelectShards returns the home of each of count new ids for pool, which is "" if it is unknown.
	SelectShards(pool string, count int) []topology.ShardID
	// GetStallNotices returns the channel that names each node of this site as it stalls.
	GetStallNotices() <-chan topology.NodeID
	IsReady() bool
	// GetRoom returns how many more requests of class the node accepts, and GetStreamRoom the same for streams.
	GetRoom(class admission.Class) int
	GetStreamRoom(class admission.Class) int
	GetStatus() protocol.NodeStatus
	// Bootstrap takes one step toward creating a new cluster's shards, and returns the problems of those that remain.
	Bootstrap(isAddedOnly bool) (problems map[topology.ShardID]string, err error)
	// SurveyNodes returns the report of each node that responds, or nil if the event loop is blocked.
	SurveyNodes() map[topology.NodeID]*protocol.NodeReport
	// RaiseClusterVersion saves version, which the node's packets then spread.
	RaiseClusterVersion(version protocol.Version)
	// Vouch declares this node's disk current for a stalled shard.
	Vouch(shard topology.ShardID) error
}

// Config holds the parameters of a Server.
type Config struct {
	Backend Backend
	Logger  *slog.Logger
	// Credentials enables TLS and bearer tokens. If it is nil, the server has neither.
	Credentials *credentials.Store
	// DevCluster enables the dashboard's fault buttons. It is nil outside dev clusters.
	DevCluster *dashboard.DevCluster
}

// Server is the HTTP server of one node.
type Server struct {
	*Frontend
	backend     Backend
	credentials *credentials.Store
	view        *poolview.View
	lists       *PoolListWriter
	feed        *eventfeed.Feed
	dashboard   *dashboard.Dashboard
	metrics     *metrics
	logger      *slog.Logger
	streams     streamSet
	// subsetCount is the number of clients that have asked for a subset offset.
	subsetCount atomic.Uint32
	// hasSiteServed caches a positive result of checkSiteServes for the node's own site.
	hasSiteServed atomic.Bool
	// largeReadCounts is indexed like routes.
	largeReadCounts []atomic.Int32
	longPollCount   atomic.Int32
}

// NewServer returns a server that is not yet listening.
func NewServer(config Config) *Server {
	server := &Server{
		backend:     config.Backend,
		credentials: config.Credentials,
		view:        poolview.New(config.Backend, config.Backend.GetNodeID()),
		feed:        eventfeed.New(config.Backend, config.Backend.GetNodeID().GetSiteIndex()),
		streams:     streamSet{activity: make(protocol.Wakeup, 1)},
		logger:      config.Logger,

		largeReadCounts: make([]atomic.Int32, len(routes)),
	}
	server.lists = NewPoolListWriter(server.view.GetTable())
	server.dashboard = dashboard.New(dashboard.Config{
		GetCluster: config.Backend.GetCluster, View: server.view, Credentials: config.Credentials, DevCluster: config.DevCluster,
	})
	server.Frontend = NewFrontend(server.handleRequest, func(problem *Problem) { server.metrics.countRejection(problem) }, config.Logger)
	server.Frontend.getRoom = server.getRoom
	server.metrics = newMetrics(nodeCollector{config.Backend, config.Credentials}, &server.shedCounts)
	return server
}

// Serve accepts connections from a TCP listener until Shutdown, and then returns nil. It adds TLS if the
// server has credentials.
func (server *Server) Serve(listener net.Listener) error {
	if server.credentials == nil {
		return server.ServePlaintext(listener, server.logger)
	}
	config := server.credentials.GetServerConfig()
	config.VerifyConnection = server.metrics.countHandshake
	return server.serveSocket(listener, config, server.logger)
}

// Shutdown closes the listener and waits until every request in progress has a response or ctx ends.
func (server *Server) Shutdown(ctx context.Context) error {
	server.view.GetTable().Close()
	server.streams.isDraining.Store(true)
	server.streams.activity.Signal()
	return cmp.Or(server.DrainConnections(ctx), server.streams.waitUntilDrained(ctx))
}

func (server *Server) handleRequest(request *fasthttp.RequestCtx) {
	exchange := AcquireExchange(request)
	route := server.FindRoute(exchange)
	if route != nil && server.admitCaller(exchange, route) && server.AdmitRequest(exchange, route) && server.AdmitInput(exchange, route) && server.admitScope(exchange, route) {
		server.runRoute(exchange, route)
		startedAt := request.Time()
		duration := time.Since(startedAt)
		if _, isStreamed := request.Response.BodyStream().(*lineStream); isStreamed {
			exchange.RunAfterResponse(func() { server.metrics.observeDuration(route, time.Since(startedAt)) })
		} else {
			server.metrics.observeDuration(route, duration)
		}
		if route.Role == credentials.RoleSell { // Anonymous callers must not be able to start the shedding.
			server.pacer.observeResponse(request, duration)
		}
	} else {
		DiscardBody(request)
	}
	server.ReleaseExchange(exchange)
}
