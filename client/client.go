// Package client is the Go client for escrowd.
//
// A Client sends each request of its own site straight to the node that decides its id, on one
// multiplexed stream per node. NewID places a new id at the shard that is responding fastest.
//
// It repeats a request with the same id until the request is decided or the context ends, so every
// call should have a deadline. After a context error or ErrRightsUnreachable the outcome is unknown:
// repeat the call with the same id, or call Cancel.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"math"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"golang.org/x/sync/singleflight"

	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/base/resolver"
)

const (
	// layoutInterval is the longest time between two reads of the nodes. Results name new leaders sooner.
	layoutInterval = 10 * time.Second
)

// Config holds the parameters of a Client.
type Config struct {
	// Endpoints lists the URLs of one or more nodes, such as "https://fra-0.example.com:7400", all with
	// one scheme. The client learns the other nodes from the first one that responds. If no endpoint is
	// a node's own address, they count as load balancers, and the client connects to nothing else.
	Endpoints []string
	// Site is the caller's own site, which all ids use. If it is "", MakeID uses the site of the node that responded
	// first, and NewID and NewIDForPool use the first site in Endpoints that is reachable at the time.
	Site string
	// Token is the bearer token, if the cluster has credentials.
	Token string
	// TLS configures https connections. The default trusts the system's authorities.
	TLS *tls.Config
	// Connections replaces TLS for a program that reloads its CA file, or has many clients. Close leaves it open.
	Connections *ConnectionPool
	// DialStream opens the TCP connection of each stream. The default is a net.Dialer that waits for no dead name server.
	DialStream func(ctx context.Context, network, address string) (net.Conn, error)
	// ReturnOverload makes a call return ErrOverloaded at once, so that the caller can shed the load. By
	// default it is retried until its context ends, unless thousands of calls already wait in a sustained overload.
	ReturnOverload bool
}

// Client is a connection to a cluster. It is safe for concurrent use, and batches best when the
// whole process shares one.
type Client struct {
	endpoints       []string
	token           string
	site            string
	preferredSite   preferredSite
	idPrefix        string
	returnsOverload bool
	router          *router
	contexts        contextStripes

	connections     *ConnectionPool
	ownsConnections bool
	dialSocket      func(ctx context.Context, network, address string) (net.Conn, error)
	httpTarget      atomic.Pointer[httpTarget]
	httpFallback    atomic.Pointer[httpTarget]
	// eventRetries has no limit, because a retried long poll would keep its slot for up to a minute.
	httpRetries, eventRetries *retryQueue
	probes                    singleflight.Group

	// lifetime ends at Close.
	lifetime    context.Context
	endLifetime context.CancelFunc
	background  sync.WaitGroup
}

// Connect reads the cluster's layout from one of the endpoints. It tries them until ctx ends.
func Connect(ctx context.Context, config Config) (*Client, error) {
	endpoints, err := parseEndpoints(config.Endpoints)
	if err != nil {
		return nil, err
	}
	if strings.ContainsFunc(strings.TrimSpace(config.Token), unicode.IsControl) {
		return nil, makeInvalidRequestError("Config.Token has a control character, such as a line break: expected one token")
	}
	client := newClient(config, endpoints)
	if err := client.readFirstLayout(ctx); err != nil {
		client.Close()
		return nil, err
	}
	client.background.Go(func() { client.runTicker(config.Site == "") })
	client.background.Go(client.refreshLayout)
	client.background.Go(client.verifyRoundTrip)
	return client, nil
}

func newClient(config Config, endpoints []string) *Client {
	client := &Client{endpoints: endpoints, token: strings.TrimSpace(config.Token), site: config.Site, connections: config.Connections, returnsOverload: config.ReturnOverload}
	if client.connections == nil {
		client.connections, client.ownsConnections = NewConnectionPool(config.TLS), true
	}
	client.lifetime, client.endLifetime = context.WithCancel(context.Background())
	client.httpRetries, client.eventRetries, client.dialSocket = newRetryQueue(1), newRetryQueue(1), config.DialStream
	if client.dialSocket == nil {
		client.dialSocket = new(resolver.Dialer).DialContext
	}
	client.eventRetries.removeLimit()
	client.preferredSite.resolved = make(chan struct{})
	return client
}

func (client *Client) readFirstLayout(ctx context.Context) error {
	var result layoutResponse
	err := client.retry(ctx, true, client.httpRetries, func(attemptCount int) (int, error) {
		result = client.findFirstLayout(ctx, doubleUpTo(minCallTimeout, maxCallTimeout, attemptCount))
		return 1, result.err
	})
	if err != nil {
		return err
	}
	cluster, endpointIndex := result.cluster, slices.Index(client.endpoints, result.baseURL)
	client.site, client.idPrefix = cmp.Or(client.site, result.site), cluster.IDPrefix
	client.httpTarget.Store(&httpTarget{result.baseURL, endpointIndex})
	subsetOffset, err := strconv.ParseUint(result.header.Get(linestream.SubsetHeader), 10, 16)
	if err != nil { // A proxy has removed the header.
		subsetOffset = rand.Uint64N(1 << 16)
	}
	client.router, err = newRouter(client, cluster, !hasNodeEndpoint(ctx, client.endpoints, result.baseURL, cluster), int(subsetOffset))
	if err == nil {
		usedLink := client.router.table.Load().endpointLinks[endpointIndex]
		usedLink.setNodeName(cluster.Node)
		client.resolvePreferredSite(&result)
		client.leaveIsolatedNode(ctx, cluster, len(client.endpoints)) // A command asks only the nodes that it was given.
	}
	return err
}

func (client *Client) runTicker(canChangeSite bool) {
	for client.sleepUnlessEnded(client.lifetime, tickInterval) {
		// A timer's goroutine skips the run queue, in which the readers of a saturated process wait with their results.
		runtime.Gosched()
		for _, link := range client.router.table.Load().links {
			link.handleTick()
		}
		for _, selector := range client.router.table.Load().selectors {
			selector.handleTick()
		}
		if canChangeSite {
			client.router.updateIDSites()
			client.router.probeFallbackSites()
		}
	}
}

func (client *Client) refreshLayout() {
	for client.sleepUnlessEnded(client.lifetime, drawBackoff(layoutInterval, layoutInterval, 0)) {
		ctx, cancel := context.WithTimeout(client.lifetime, layoutTimeout)
		if cluster, err := client.readLayout(ctx); err == nil { // Otherwise the known layout stays valid.
			client.leaveIsolatedNode(ctx, cluster, math.MaxInt)
		}
		cancel()
		client.restoreHTTPTarget(client.lifetime)
	}
}

// Close makes calls in progress and later calls return ErrClosed, and closes all connections.
func (client *Client) Close() {
	client.endLifetime()
	client.httpRetries.removeLimit()
	if client.router != nil {
		for _, shard := range slices.Concat(client.router.table.Load().shards...) {
			shard.retries.removeLimit()
			shard.completionRetries.removeLimit()
		}
	}
	client.background.Wait()
	client.contexts.replaceContext(nil)
	if client.ownsConnections {
		client.connections.CloseIdleConnections()
	}
}

// GetSite returns the site that MakeID uses.
func (client *Client) GetSite() string { return client.site }
