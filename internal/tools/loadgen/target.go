// Package loadgen sends a planned workload to a cluster, open loop, and records every call.
package loadgen

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

const connectTimeout = 30 * time.Second

// Target is a cluster and the names that one run uses in it.
type Target struct {
	Cluster *topology.Cluster
	// TLS is nil for a cluster without credentials. Otherwise it trusts CAFile.
	TLS    *tls.Config
	CAFile string
	Token  string
	// RunID prefixes the run's pools and ids. It needs no escaping in JSON or in a path.
	RunID string
}

// ListAddresses returns the client addresses of a site's nodes.
func (target *Target) ListAddresses(siteIndex int) (addresses []string) {
	for _, node := range target.Cluster.Sites[siteIndex].Nodes {
		if !node.IsRemoved() {
			addresses = append(addresses, node.ClientAddress)
		}
	}
	return addresses
}

// FormatURL returns the base URL of the node at address.
func (target *Target) FormatURL(address string) string {
	if target.TLS != nil {
		return "https://" + address
	}
	return "http://" + address
}

func (target *Target) listURLs(siteIndex int) (urls []string) {
	for _, address := range target.ListAddresses(siteIndex) {
		urls = append(urls, target.FormatURL(address))
	}
	return urls
}

// ConnectClient returns a Go client in the given site.
func (target *Target) ConnectClient(ctx context.Context, siteIndex int) (*client.Client, error) {
	config := client.Config{Endpoints: target.listURLs(siteIndex), Site: target.Cluster.Sites[siteIndex].Name, Token: target.Token, TLS: target.TLS}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	connected, err := client.Connect(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("connect to site=%s: %w", config.Site, err)
	}
	return connected, nil
}

// FormatPoolName returns the name of the pool with the given index.
func (target *Target) FormatPoolName(index uint32) string {
	return target.RunID + "-" + strconv.FormatUint(uint64(index), 10)
}

// MakePlan returns the plan of a part, which may depend on the homes of the run's ids.
func (target *Target) MakePlan(source *workload.Workload, part workload.Part) *workload.Plan {
	if !part.IsByShard {
		return source.MakePlan(part)
	}
	return source.MakeFilteredPlan(func(attempt workload.Attempt) bool {
		if !part.Includes(int(attempt.Site), uint64(part.Index)) {
			return false // Another site's attempt needs no id.
		}
		shard, _ := target.Cluster.GetHomeShard(target.formatID(&attempt)) // The id's site exists.
		return part.Includes(int(attempt.Site), uint64(shard.GetIndex()))
	})
}

// formatID returns an attempt's request id. A bare id is a UUID that ends in the sequence number.
func (target *Target) formatID(attempt *workload.Attempt) string {
	if !attempt.HasBareID {
		return "@" + target.Cluster.Sites[attempt.Site].Name + ":" + target.RunID + "-" + strconv.FormatUint(attempt.Sequence, 10)
	}
	prefix := binary.BigEndian.AppendUint64(nil, xxhash.Sum64String(target.RunID))
	return fmt.Sprintf("%x-%x-%x-8000-%012x", prefix[:4], prefix[4:6], prefix[6:], attempt.Sequence)
}
