package config

import (
	"fmt"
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
	site := &cluster.Sites[siteIndex]
	site.Nodes = append(site.Nodes, topology.Node{
		Name:          fmt.Sprintf("%s-%d", site.Name, len(site.Nodes)),
		Host:          host,
		ClientAddress: addresses[0],
		PeerAddress:   addresses[1],
	})
	return &site.Nodes[len(site.Nodes)-1], nil
}
