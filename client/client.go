// Package client is the Go client for escrowd.
//
// A Client sends each request of its own site straight to the node that decides its id, and batches
// concurrent calls without delaying a lone one.
//
// It repeats a request with the same id until the request is decided or the context ends, so every
// call should have a deadline. After a context error or ErrRightsUnreachable the outcome is unknown:
// repeat the call with the same id, or call Cancel.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"github.com/escrowd/escrowd/internal/topology"
)

// Config holds the parameters of a Client.
type Config struct {
	// Endpoints lists the URLs of one or more nodes, such as "https://fra-0.example.com:7400", all with
	// one scheme. The client learns the other nodes from the first one that answers.
	Endpoints []string
	// Site is the caller's own site, which MakeID and NewID use. The default is the site of the
	// node that answered first.
	Site string
	// Token is the bearer token, if the cluster has credentials.
	Token string
	// TLS configures https connections. The default trusts the system's authorities.
	TLS *tls.Config
}

// Client is a connection to a cluster. It is safe for concurrent use, and batches best when the
// whole process shares one.
type Client struct {
	http      *http.Client
	transport *transport
	token     string
	site      string
	router    *router
	// layout is only what routes an id to its shard, which never changes.
	layout *topology.Cluster
	// queues is indexed by site, then by shard.
	queues [][]*batchQueue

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
	client := &Client{token: config.Token, router: newRouter(endpoints), transport: newTransport(config.TLS)}
	// Following a redirect would turn a write into a GET, whose success says nothing about the write.
	client.http = &http.Client{Transport: client.transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	client.lifetime, client.endLifetime = context.WithCancel(context.Background())
	cluster, err := client.GetCluster(ctx)
	if err == nil {
		err = client.setLayout(cluster, config.Site)
	}
	if err != nil {
		client.Close()
		return nil, err
	}
	client.background.Go(client.maintainRoutes)
	return client, nil
}

func parseEndpoints(endpoints []string) ([]string, error) {
	if len(endpoints) == 0 {
		return nil, errors.New("escrowd: Config.Endpoints is empty")
	}
	var baseURLs []string
	firstScheme := ""
	for _, endpoint := range endpoints {
		parsed, err := url.Parse(endpoint)
		if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("escrowd: endpoint=%q must be an http or https URL", endpoint)
		}
		// A failover would otherwise send the token in plaintext.
		if firstScheme = cmp.Or(firstScheme, parsed.Scheme); parsed.Scheme != firstScheme {
			return nil, fmt.Errorf("escrowd: endpoint=%q must have the same scheme as endpoint=%q", endpoint, endpoints[0])
		}
		baseURLs = append(baseURLs, strings.TrimSuffix(endpoint, "/"))
	}
	return baseURLs, nil
}

func (client *Client) setLayout(cluster Cluster, site string) error {
	client.site, client.layout = site, &topology.Cluster{}
	for _, node := range cluster.Nodes {
		if site == "" && node.Name == cluster.Node {
			client.site = node.Site
		}
	}
	for siteIndex, site := range cluster.Sites {
		if site.ShardCount < 1 {
			return fmt.Errorf("escrowd: site=%q has shard_count=%d", site.Name, site.ShardCount)
		}
		client.layout.Sites = append(client.layout.Sites, topology.Site{Name: site.Name, ShardCount: site.ShardCount})
		queues := make([]*batchQueue, site.ShardCount)
		for index := range queues {
			queues[index] = newBatchQueue(client, topology.MakeShardID(siteIndex, index), site.Name == client.site)
		}
		client.queues = append(client.queues, queues)
	}
	if _, found := client.layout.FindSite(client.site); !found {
		return fmt.Errorf("escrowd: site=%q is not in the cluster", client.site)
	}
	client.router.update(cluster, client.site)
	return nil
}

// Close makes calls in progress and later calls return ErrClosed, and closes all connections.
func (client *Client) Close() {
	client.endLifetime()
	client.background.Wait()
	client.transport.close()
}

// GetSite returns the site that MakeID and NewID use.
func (client *Client) GetSite() string { return client.site }

// MakeID returns the id for key in the client's site, such as "@fra:order-123". The same key gives a
// different id in another site, so store the id, not the key, if a retry may come from there.
func (client *Client) MakeID(key string) string { return "@" + client.site + ":" + key }

// NewID returns a new random id in the client's site.
func (client *Client) NewID() string { return client.MakeID(rand.Text()) }
