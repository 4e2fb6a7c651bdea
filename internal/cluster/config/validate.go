package config

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"regexp"
	"strconv"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Names appear in id prefixes, file names and certificates, so they are lower-case DNS labels.
var namePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)

// maxListLength follows from the 16 bits that a node id has for each index.
const maxListLength = math.MaxUint16

// Validate checks every value. The error names the file, the key and the cause.
func (file *File) Validate() error {
	if err := cmp.Or(validateCluster(file.Cluster), validateRecoveries(file.Cluster), validateSharedNames(file.Cluster.SharedNames), file.Security.validatePaths()); err != nil {
		return fmt.Errorf("%s: %w", file.Path, err)
	}
	return nil
}

// ValidateName checks the name of a site, node or token that is stored under key.
func ValidateName(key, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s=%q must be 1 to 63 lower-case letters, digits and inner hyphens", key, name)
	}
	return nil
}

func validateSharedNames(names []string) error {
	for index, name := range names {
		if address := net.ParseIP(name); address != nil && !address.IsUnspecified() {
			continue
		}
		lowerCaseName := strings.ToLower(name)
		if strings.HasSuffix(lowerCaseName, NodeDomain) {
			return fmt.Errorf("shared_names[%d]=%q must not end in %s, which identifies one node", index, name, NodeDomain)
		}
		for label := range strings.SplitSeq(lowerCaseName, ".") {
			if !namePattern.MatchString(label) || net.ParseIP(name) != nil {
				return fmt.Errorf("shared_names[%d]=%q must be a DNS name or an IP address, without a port or a wildcard", index, name)
			}
		}
	}
	return nil
}

func (security *Security) validatePaths() error {
	if security == nil {
		return nil
	}
	return cmp.Or(
		requireValue("security.ca_file", security.CAFile),
		requireValue("security.certificate_directory", security.CertificateDirectory),
		requireValue("security.tokens_file", security.TokensFile),
	)
}

func requireValue(key, value string) error {
	if value == "" {
		return fmt.Errorf("%s is missing or empty", key)
	}
	return nil
}

// keysByValue detects a value that appears under two keys.
type keysByValue map[string]string

func (seen keysByValue) requireUnique(key, value string) error {
	if firstKey, found := seen[value]; found {
		return fmt.Errorf("%s=%q duplicates %s", key, value, firstKey)
	}
	seen[value] = key
	return nil
}

func validateCluster(cluster *topology.Cluster) error {
	if cluster.EventRetention < 0 {
		return fmt.Errorf("event_retention=%v must not be negative", cluster.EventRetention)
	}
	if err := requireValue("cluster_id", cluster.ID); err != nil {
		return err
	}
	if cluster.ReplicaCount != 1 && cluster.ReplicaCount != DefaultReplicaCount {
		return fmt.Errorf("replicas=%d must be 3, or 1 for a single copy", cluster.ReplicaCount)
	}
	if len(cluster.Sites) == 0 || len(cluster.Sites) > maxListLength {
		return fmt.Errorf("sites has %d entries, expected 1 to %d", len(cluster.Sites), maxListLength)
	}
	siteNames, nodeNames, addresses := keysByValue{}, keysByValue{}, keysByValue{}
	for siteIndex, site := range cluster.Sites {
		key := fmt.Sprintf("sites[%d]", siteIndex)
		if err := cmp.Or(ValidateName(key+".name", site.Name), siteNames.requireUnique(key+".name", site.Name)); err != nil {
			return err
		}
		for index, node := range site.Nodes {
			if err := validateNode(fmt.Sprintf("%s.nodes[%d]", key, index), &node, nodeNames, addresses); err != nil {
				return err
			}
		}
		if err := cmp.Or(validatePlacement(key, &site, cluster.ReplicaCount), validateAddedShards(key, &site, cluster.ReplicaCount)); err != nil {
			return err
		}
	}
	return validateMapVersions(cluster)
}

func validateNode(key string, node *topology.Node, names, addresses keysByValue) error {
	err := cmp.Or(
		ValidateName(key+".name", node.Name),
		names.requireUnique(key+".name", node.Name),
		requireValue(key+".host", node.Host),
	)
	if err != nil || node.IsRemoved() {
		return err
	}
	return cmp.Or(
		validateAddress(key+".client_address", node.ClientAddress),
		validateAddress(key+".peer_address", node.PeerAddress),
		addresses.requireUnique(key+".client_address", node.ClientAddress),
		addresses.requireUnique(key+".peer_address", node.PeerAddress),
	)
}

// ValidateListenAddress checks an address that is given as key. Its host may be a wildcard.
func ValidateListenAddress(key, address string) error {
	_, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if errors.Join(splitErr, portErr) != nil || port == 0 {
		return fmt.Errorf("%s=%q must be HOST:PORT with a port from 1 to 65535", key, address)
	}
	return nil
}

func validateAddress(key, address string) error {
	if err := ValidateListenAddress(key, address); err != nil {
		return err
	}
	if host, _, _ := net.SplitHostPort(address); host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%s=%q must name a host that other machines can dial, not a wildcard", key, address)
	}
	return nil
}

func validatePlacement(key string, site *topology.Site, replicaCount int) error {
	if len(site.Nodes) == 0 || len(site.Nodes) > maxListLength {
		return fmt.Errorf("%s.nodes has %d entries, expected 1 to %d", key, len(site.Nodes), maxListLength)
	}
	if site.GetInitialShardCount() < 1 || site.GetInitialShardCount() > len(site.Nodes) {
		return fmt.Errorf("%s.shards=%d must be from 1 to the site's node count of %d", key, site.GetInitialShardCount(), len(site.Nodes))
	}
	initialHosts, undrainedHosts := map[string]bool{}, map[string]bool{}
	for index, node := range site.Nodes {
		if index < site.GetInitialShardCount() {
			initialHosts[node.Host] = true
		}
		if !node.Drained {
			undrainedHosts[node.Host] = true
		}
	}
	if len(initialHosts) < replicaCount {
		return fmt.Errorf("%s.nodes: replicas=%d needs that many distinct hosts, but the first shards=%d nodes of site %q are on %d",
			key, replicaCount, site.GetInitialShardCount(), site.Name, len(initialHosts))
	}
	if len(undrainedHosts) < replicaCount {
		return fmt.Errorf("%s.nodes: replicas=%d needs that many distinct hosts, but the undrained nodes of site %q are on %d; add a node first",
			key, replicaCount, site.Name, len(undrainedHosts))
	}
	return validateBrokers(key, site)
}

// validateBrokers requires that no other choice of shards would spread the brokers more evenly over the hosts.
func validateBrokers(key string, site *topology.Site) error {
	brokerCount := site.GetBrokerCount()
	if brokerCount < 1 || brokerCount > site.GetInitialShardCount() {
		return fmt.Errorf("%s.brokers=%d must be from 1 to shards=%d", key, brokerCount, site.GetInitialShardCount())
	}
	countsByHost, busiestHost := map[string]int{}, ""
	for _, node := range site.Nodes[:brokerCount] {
		if countsByHost[node.Host]++; countsByHost[node.Host] > countsByHost[busiestHost] {
			busiestHost = node.Host
		}
	}
	for _, node := range site.Nodes[brokerCount:site.GetInitialShardCount()] {
		if countsByHost[busiestHost] > countsByHost[node.Host]+1 {
			return fmt.Errorf("%s.nodes: of the first brokers=%d nodes, %d are on host=%q and %d on host=%q; list the nodes so that their hosts alternate",
				key, brokerCount, countsByHost[busiestHost], busiestHost, countsByHost[node.Host], node.Host)
		}
	}
	return nil
}
