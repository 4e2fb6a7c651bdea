// Package config reads, checks, writes and reloads the cluster configuration file.
package config

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// FileName is the name that escrowd init and escrowd dev give the configuration file.
	FileName = "cluster.toml"
	// DefaultReplicaCount applies when the file has no replicas key.
	DefaultReplicaCount = 3
	// DefaultMaxBrokerCount applies to each site of a new cluster. See journal/pool-affinity.md.
	DefaultMaxBrokerCount = 40
	// DefaultEventRetention applies when the file has no event_retention key.
	DefaultEventRetention = 24 * time.Hour
	// NodeDomain keeps node identities apart from the host names that the same certificate carries.
	NodeDomain = ".node.escrowd.internal"

	formatVersion = 1
)

// File is a cluster configuration file.
type File struct {
	Path    string
	Cluster *topology.Cluster
	// Security is nil in a cluster without credentials.
	Security *Security
}

// Security locates the credentials. ResolvePath turns its values into usable paths.
type Security struct {
	CAFile               string `toml:"ca_file"`
	CertificateDirectory string `toml:"certificate_directory"`
	TokensFile           string `toml:"tokens_file"`
}

type fileDocument struct {
	Version        int                `toml:"version"`
	ClusterID      string             `toml:"cluster_id" comment:"cluster_id, replicas, the order of sites and nodes, shards and brokers are fixed once a node has started."`
	Replicas       int                `toml:"replicas"`
	SharedNames    []string           `toml:"shared_names,omitempty"`
	EventRetention string             `toml:"event_retention"`
	Security       *Security          `toml:"security,omitempty"`
	Sites          []siteDocument     `toml:"sites"`
	Recoveries     []recoveryDocument `toml:"recoveries,omitempty"`
}

type siteDocument struct {
	Name        string               `toml:"name"`
	Shards      int                  `toml:"shards"`
	Brokers     int                  `toml:"brokers,omitempty"`
	MapVersion  uint32               `toml:"map_version,omitempty"`
	AddedShards []addedShardDocument `toml:"added_shards,omitempty"`
	Nodes       []nodeDocument       `toml:"nodes"`
}

type nodeDocument struct {
	Name          string `toml:"name"`
	Host          string `toml:"host"`
	ClientAddress string `toml:"client_address,omitempty"`
	PeerAddress   string `toml:"peer_address,omitempty"`
	Drained       bool   `toml:"drained,omitempty"`
	Removed       bool   `toml:"removed,omitempty"`
}

// Load reads and validates the configuration file at path.
func Load(path string) (*File, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseFile(path, content)
}

func parseFile(path string, content []byte) (*File, error) {
	document := fileDocument{Version: formatVersion, Replicas: DefaultReplicaCount, EventRetention: DefaultEventRetention.String()}
	if err := decodeTOML(path, content, &document); err != nil {
		return nil, err
	}
	if document.Version != formatVersion {
		return nil, fmt.Errorf("%s: version=%d is not supported; this build reads version=%d", path, document.Version, formatVersion)
	}
	cluster, err := document.buildCluster()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	file := &File{Path: path, Cluster: cluster, Security: document.Security}
	if err := file.Validate(); err != nil {
		return nil, err
	}
	return file, nil
}

// Save validates the configuration and replaces the file atomically.
func (file *File) Save() error {
	if err := file.Validate(); err != nil {
		return err
	}
	return WriteTOML(file.Path, file.buildDocument())
}

// FindNode returns the id of the named node, which must not have been removed.
func (file *File) FindNode(name string) (topology.NodeID, error) {
	id, found := file.Cluster.FindNode(name)
	if !found {
		return 0, fmt.Errorf("%s: node=%q is not listed in sites.nodes", file.Path, name)
	}
	if file.Cluster.GetNode(id).IsRemoved() {
		return 0, fmt.Errorf("%s: node=%q has removed=true", file.Path, name)
	}
	return id, nil
}

// ResolvePath interprets a path from the file relative to the file's directory.
func (file *File) ResolvePath(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(file.Path), path)
}

func (document *fileDocument) buildCluster() (*topology.Cluster, error) {
	retention, err := time.ParseDuration(document.EventRetention)
	if err != nil {
		return nil, fmt.Errorf(`event_retention=%q must be a duration in h, m or s, such as "48h"`, document.EventRetention)
	}
	if retention >= 0 { // Validate rejects a negative one.
		retention = max(retention, timing.MinEventRetention)
	}
	cluster := &topology.Cluster{ID: document.ClusterID, ReplicaCount: document.Replicas, SharedNames: document.SharedNames, EventRetention: retention}
	for siteIndex, siteEntry := range document.Sites {
		site := topology.Site{Name: siteEntry.Name, ShardCount: siteEntry.Shards, BrokerCount: siteEntry.Brokers, MapVersion: siteEntry.MapVersion}
		for index, entry := range siteEntry.Nodes {
			node := topology.Node{Name: entry.Name, Host: entry.Host, Drained: entry.Drained || entry.Removed}
			if !entry.Removed {
				node.ClientAddress, node.PeerAddress = entry.ClientAddress, entry.PeerAddress
			}
			if node.IsRemoved() != entry.Removed {
				return nil, fmt.Errorf("sites[%d].nodes[%d].peer_address is missing, but removed=false", siteIndex, index)
			}
			site.Nodes = append(site.Nodes, node)
		}
		if err := parseAddedShards(&site, siteIndex, siteEntry.AddedShards); err != nil {
			return nil, err
		}
		cluster.Sites = append(cluster.Sites, site)
	}
	return cluster, parseRecoveries(cluster, document.Recoveries)
}

func (file *File) buildDocument() *fileDocument {
	document := &fileDocument{
		Version:        formatVersion,
		ClusterID:      file.Cluster.ID,
		Replicas:       file.Cluster.ReplicaCount,
		SharedNames:    file.Cluster.SharedNames,
		EventRetention: file.Cluster.EventRetention.String(),
		Security:       file.Security,
		Recoveries:     formatRecoveries(file.Cluster),
	}
	for _, site := range file.Cluster.Sites {
		siteEntry := siteDocument{
			Name: site.Name, Shards: site.GetInitialShardCount(), Brokers: site.BrokerCount,
			MapVersion: site.MapVersion, AddedShards: formatAddedShards(&site),
		}
		for _, node := range site.Nodes {
			siteEntry.Nodes = append(siteEntry.Nodes, nodeDocument{
				Name:          node.Name,
				Host:          node.Host,
				ClientAddress: node.ClientAddress,
				PeerAddress:   node.PeerAddress,
				Drained:       node.Drained && !node.IsRemoved(),
				Removed:       node.IsRemoved(),
			})
		}
		document.Sites = append(document.Sites, siteEntry)
	}
	return document
}
