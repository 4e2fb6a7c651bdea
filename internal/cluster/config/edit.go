package config

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"regexp"
	"strconv"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// DefaultBasePort is the client port of the first node on a host.
const DefaultBasePort = 7400

var hostNamePattern = regexp.MustCompile(`^[a-z0-9_]([a-z0-9_.-]*[a-z0-9])?$`)

// AppendNode adds a node on host to the site at siteIndex. The node is named after its site and index,
// and takes the host's first two unused ports from basePort upward.
func AppendNode(cluster *topology.Cluster, siteIndex int, host string, basePort int) (*topology.Node, error) {
	addresses, err := allocateAddresses(cluster, host, basePort)
	if err != nil {
		return nil, err
	}
	site := &cluster.Sites[siteIndex]
	site.Nodes = append(site.Nodes, topology.Node{
		Name:          fmt.Sprintf("%s-%d", site.Name, len(site.Nodes)),
		Host:          cmp.Or(findHostLabel(site, host), host),
		ClientAddress: addresses[0],
		PeerAddress:   addresses[1],
	})
	return &site.Nodes[len(site.Nodes)-1], nil
}

// MoveNode gives a node the first two unused ports of host from basePort upward. Its Host label stays, because the
// initial placement of replicas is computed from it.
func MoveNode(cluster *topology.Cluster, id topology.NodeID, host string, basePort int) error {
	node := cluster.GetNode(id)
	node.ClientAddress, node.PeerAddress = "", ""
	if label := findHostLabel(&cluster.Sites[id.GetSiteIndex()], host); label != "" && label != node.Host {
		return fmt.Errorf("host=%q already runs another node of the site, so with node=%s it could hold two replicas of one shard", host, node.Name)
	}
	addresses, err := allocateAddresses(cluster, host, basePort)
	if err == nil {
		node.ClientAddress, node.PeerAddress = addresses[0], addresses[1]
	}
	return err
}

// FindBasePort returns the lowest client port in cluster.
func FindBasePort(cluster *topology.Cluster) int {
	basePort := math.MaxUint16
	for _, id := range cluster.ListNodes() {
		_, portText, _ := net.SplitHostPort(cluster.GetNode(id).ClientAddress)
		if port, err := strconv.Atoi(portText); err == nil { // A removed node has no address.
			basePort = min(basePort, port)
		}
	}
	return basePort
}

// findHostLabel returns the Host of the site's nodes that have an address on host, or "". After MoveNode the two differ.
func findHostLabel(site *topology.Site, host string) string {
	for _, node := range site.Nodes {
		if nodeHost, _, err := net.SplitHostPort(node.PeerAddress); err == nil && nodeHost == host {
			return node.Host
		}
	}
	return ""
}

func allocateAddresses(cluster *topology.Cluster, host string, basePort int) ([]string, error) {
	if net.ParseIP(host) == nil && !hostNamePattern.MatchString(host) {
		return nil, fmt.Errorf("host=%q must be an IP address or a lower-case DNS name, without a port", host)
	}
	usedAddresses := map[string]bool{}
	for _, id := range cluster.ListNodes() {
		usedAddresses[cluster.GetNode(id).ClientAddress] = true
		usedAddresses[cluster.GetNode(id).PeerAddress] = true
	}
	var addresses []string
	for port := basePort; len(addresses) < 2; port++ {
		if address := net.JoinHostPort(host, strconv.Itoa(port)); !usedAddresses[address] {
			addresses = append(addresses, address)
		}
	}
	return addresses, nil
}
