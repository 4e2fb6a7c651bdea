package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/base/resolver"
)

// lookupTimeout bounds the lookup of a node's name, which a client outside its network may not resolve.
const lookupTimeout = time.Second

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

// hasNodeEndpoint reports whether an endpoint is a node's own URL, or usedEndpoint, which returned cluster,
// is another name for the responding node's address. Otherwise the endpoints are load balancers.
func hasNodeEndpoint(ctx context.Context, endpoints []string, usedEndpoint string, cluster Cluster) bool {
	if slices.ContainsFunc(cluster.Nodes, func(node Node) bool { return slices.Contains(endpoints, node.URL) }) {
		return true
	}
	return slices.ContainsFunc(cluster.Nodes, func(node Node) bool {
		return node.Name == cluster.Node && haveSameAddress(ctx, usedEndpoint, node.URL)
	})
}

func haveSameAddress(ctx context.Context, firstURL, secondURL string) bool {
	first, firstErr := url.Parse(firstURL)
	second, secondErr := url.Parse(secondURL)
	if firstErr != nil || secondErr != nil || first.Scheme != second.Scheme || getPort(first) != getPort(second) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	// A name that does not resolve has no address in common.
	firstAddresses, _ := resolver.LookupHost(ctx, first.Hostname())
	secondAddresses, _ := resolver.LookupHost(ctx, second.Hostname())
	return slices.ContainsFunc(firstAddresses, func(address string) bool { return slices.Contains(secondAddresses, address) })
}

func getPort(parsed *url.URL) string {
	return cmp.Or(parsed.Port(), map[string]string{"http": "80", "https": "443"}[parsed.Scheme])
}
