package devcluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	mathrand "math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/transport/emulation"
)

// Defaults for a new cluster.
const (
	DefaultSiteCount    = 5
	DefaultNodesPerSite = 3
	DefaultBasePort     = 7400
	DefaultRoundTrip    = 80 * time.Millisecond
)

const (
	linksFileName = "links"
	portsPerNode  = 2
)

var siteNames = []string{"fra", "iad", "sfo", "sin", "gru", "lhr", "nrt", "syd"}

// Options describe a cluster. A zero value means the stored one if Directory holds a cluster already,
// and the default otherwise.
type Options struct {
	Directory string
	// IsTemporary says that the caller deletes the data after Stop. Stop then deletes the nodes'
	// watermarks, which are outside Directory.
	IsTemporary bool
	// Executable is the escrowd binary that the nodes run. The default is the running one.
	Executable   string
	SiteCount    int
	NodesPerSite int
	// ReplicaCount defaults to 3, or to 1 if NodesPerSite is below 3.
	ReplicaCount int
	// MaxBrokerCount limits the brokers of each site.
	MaxBrokerCount int
	// BasePort is the first client port. The peer ports follow the last client port.
	BasePort int
	// EventRetention replaces event_retention of the configuration.
	EventRetention *time.Duration
	// RoundTrip is called for each pair of distinct site indexes.
	RoundTrip func(siteA, siteB int) time.Duration
	Logger    *slog.Logger
}

// prepareDirectory creates or resumes the configuration and the link table, with every link healed.
func prepareDirectory(options Options) (*config.File, *emulation.Table, error) {
	configPath, linksPath := filepath.Join(options.Directory, config.FileName), filepath.Join(options.Directory, linksFileName)
	file, err := config.Load(configPath)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		file = &config.File{Path: configPath}
		file.Cluster, err = buildLayout(options)
		options.BasePort = cmp.Or(options.BasePort, DefaultBasePort)
		if options.RoundTrip == nil {
			options.RoundTrip = func(int, int) time.Duration { return DefaultRoundTrip }
		}
	} else if err == nil {
		err = checkResumable(file, linksPath, options)
	}
	if err == nil && options.EventRetention != nil {
		file.Cluster.EventRetention = *options.EventRetention
	}
	if err == nil && options.BasePort != 0 {
		err = assignPorts(file.Cluster, options.BasePort)
	}
	if err == nil {
		err = checkPortsAreFree(file.Cluster)
	}
	if err != nil {
		return nil, nil, err
	}
	if isNew {
		if err := config.ReplaceFile(filepath.Join(options.Directory, bootstrapMarkerName), nil, 0o644); err != nil {
			return nil, nil, err
		}
	}
	links, err := emulation.Create(linksPath, len(file.Cluster.Sites))
	if err != nil {
		return nil, nil, err
	}
	links.HealAll()
	if options.RoundTrip != nil {
		for siteA := range file.Cluster.Sites {
			for siteB := range siteA {
				roundTrip := options.RoundTrip(siteA, siteB)
				if err := validateRoundTrip(roundTrip); err != nil {
					return nil, nil, err
				}
				links.SetRoundTrip(siteA, siteB, roundTrip)
			}
		}
	}
	return file, links, file.Save()
}

func buildLayout(options Options) (*topology.Cluster, error) {
	siteCount, nodesPerSite := cmp.Or(options.SiteCount, DefaultSiteCount), cmp.Or(options.NodesPerSite, DefaultNodesPerSite)
	if maxNodeCount := math.MaxUint16 / portsPerNode; siteCount < 1 || nodesPerSite < 1 || siteCount > maxNodeCount/nodesPerSite {
		return nil, fmt.Errorf("sites=%d and nodes-per-site=%d must be positive, with at most %d nodes in all", siteCount, nodesPerSite, maxNodeCount)
	}
	cluster := &topology.Cluster{ID: "dev-" + rand.Text(), ReplicaCount: cmp.Or(options.ReplicaCount, config.DefaultReplicaCount), EventRetention: config.DefaultEventRetention}
	if options.ReplicaCount == 0 && nodesPerSite < cluster.ReplicaCount {
		cluster.ReplicaCount = 1
		options.Logger.Warn("using replicas=1 because a site has fewer than 3 nodes; a node's share is unavailable while it is down",
			"nodes_per_site", nodesPerSite)
	}
	for siteIndex := range siteCount {
		site := config.MakeSite("site"+strconv.Itoa(siteIndex), nodesPerSite, cmp.Or(options.MaxBrokerCount, config.DefaultMaxBrokerCount))
		if siteIndex < len(siteNames) {
			site.Name = siteNames[siteIndex]
		}
		for index := range nodesPerSite {
			name := fmt.Sprintf("%s-%d", site.Name, index)
			site.Nodes = append(site.Nodes, topology.Node{Name: name, Host: name})
		}
		cluster.Sites = append(cluster.Sites, site)
	}
	return cluster, nil
}

func checkResumable(file *config.File, linksPath string, options Options) error {
	if _, err := os.Stat(linksPath); err != nil {
		return fmt.Errorf("%s does not belong to a dev cluster: %w", file.Path, err)
	}
	checkOption := func(name string, requested, stored int) error {
		if requested == 0 || requested == stored {
			return nil
		}
		return fmt.Errorf("%s=%d differs from %s=%d of the cluster in %s; omit it, or use another directory",
			name, requested, name, stored, options.Directory)
	}
	return cmp.Or(
		checkOption("sites", options.SiteCount, len(file.Cluster.Sites)),
		checkOption("nodes-per-site", options.NodesPerSite, len(file.Cluster.Sites[0].Nodes)),
		checkOption("brokers", min(options.MaxBrokerCount, len(file.Cluster.Sites[0].Nodes)), file.Cluster.Sites[0].GetBrokerCount()),
		checkOption("replicas", options.ReplicaCount, file.Cluster.ReplicaCount),
	)
}

func listActiveNodes(cluster *topology.Cluster) []topology.NodeID {
	return slices.DeleteFunc(cluster.ListNodes(), func(id topology.NodeID) bool { return cluster.GetNode(id).IsRemoved() })
}

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

func assignPorts(cluster *topology.Cluster, basePort int) error {
	ids := listActiveNodes(cluster)
	if maxBasePort := math.MaxUint16 + 1 - portsPerNode*len(ids); basePort < 1 || basePort > maxBasePort {
		return fmt.Errorf("base-port=%d must be from 1 to %d for %d nodes", basePort, maxBasePort, len(ids))
	}
	for index, id := range ids {
		node := cluster.GetNode(id)
		node.ClientAddress, node.PeerAddress = formatAddress(basePort+index), formatAddress(basePort+len(ids)+index)
	}
	return nil
}

func checkPortsAreFree(cluster *topology.Cluster) error {
	ids := listActiveNodes(cluster)
	for _, id := range ids {
		node := cluster.GetNode(id)
		if err := cmp.Or(checkAddressIsFree(node.ClientAddress), checkAddressIsFree(node.PeerAddress)); err != nil {
			return fmt.Errorf("node=%s: %w; the cluster needs %d consecutive free ports, so choose another --base-port",
				node.Name, err, portsPerNode*len(ids))
		}
	}
	return nil
}

func checkAddressIsFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

// FindFreePorts returns the first of portCount consecutive loopback ports that are free now. A
// cluster needs two per node. No call in any process returns them again until ctx ends, even while their nodes are stopped.
func FindFreePorts(ctx context.Context, portCount int) (basePort int, err error) {
	// The range ends below the ephemeral ports, which outgoing connections could take at any time.
	const firstPort, endPort, attemptCount = 26000, 32768, 50
	if portCount >= endPort-firstPort {
		return 0, fmt.Errorf("portCount=%d must be below %d", portCount, endPort-firstPort)
	}
	for range attemptCount {
		basePort = firstPort + mathrand.N(endPort-firstPort-portCount)
		if err = reservePorts(ctx, basePort, portCount); err == nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("found no portCount=%d consecutive free ports: %w", portCount, err)
}

// reservePorts uses the UDP ports of the same numbers as locks, since nodes use only TCP.
func reservePorts(ctx context.Context, basePort, portCount int) error {
	var locks []net.PacketConn
	release := func() {
		for _, lock := range locks {
			_ = lock.Close() // Nothing was written.
		}
	}
	for port := basePort; port < basePort+portCount; port++ {
		lock, err := net.ListenPacket("udp", formatAddress(port))
		if err == nil {
			locks, err = append(locks, lock), checkAddressIsFree(formatAddress(port))
		}
		if err != nil {
			release()
			return err
		}
	}
	context.AfterFunc(ctx, release)
	return nil
}
