package config

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// DefaultBasePort is the client port of the first node on a host.
const DefaultBasePort = 7400

var hostNamePattern = regexp.MustCompile(`^[a-z0-9_]([a-z0-9_.-]*[a-z0-9])?$`)

// AppendNode adds a node on host to the site at siteIndex. The node is named after its site and index,
// and takes the host's first two unused ports from basePort upward.
func AppendNode(cluster *topology.Cluster, siteIndex int, host string, basePort int) (*topology.Node, error) {
	return AppendLabeledNode(cluster, siteIndex, host, "", basePort)
}

// AppendLabeledNode is AppendNode with the node's Host label. If label is "", it derives one from host.
func AppendLabeledNode(cluster *topology.Cluster, siteIndex int, host, label string, basePort int) (*topology.Node, error) {
	addresses, err := allocateAddresses(cluster, host, basePort)
	if err != nil {
		return nil, err
	}
	site := &cluster.Sites[siteIndex]
	if label, err = selectHostLabel(site, host, label); err != nil {
		return nil, err
	}
	if err := checkNewHostLabel(site.Nodes, label); err != nil {
		return nil, err
	}
	site.Nodes = append(site.Nodes, topology.Node{
		Name:          fmt.Sprintf("%s-%d", site.Name, len(site.Nodes)),
		Host:          label,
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
		if slices.Contains(listAddressHosts(&node), host) {
			return node.Host
		}
	}
	return ""
}

// listAddressHosts returns the hosts of the node's peer and client addresses. A removed node has none.
func listAddressHosts(node *topology.Node) (hosts []string) {
	for _, address := range []string{node.PeerAddress, node.ClientAddress} {
		if host, _, err := net.SplitHostPort(address); err == nil {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// selectHostLabel returns the label of a new node on host. It avoids one that a moved node has taken to another machine.
func selectHostLabel(site *topology.Site, host, requestedLabel string) (string, error) {
	currentLabel := findHostLabel(site, host)
	if currentLabel != "" && requestedLabel != "" && currentLabel != requestedLabel {
		return "", fmt.Errorf("host=%q already has label=%q, so with label=%q it could hold two replicas of one shard", host, currentLabel, requestedLabel)
	}
	if label := cmp.Or(currentLabel, requestedLabel); label != "" {
		return label, nil
	}
	owners := listLabelOwners(site, host)
	if !slices.ContainsFunc(owners, func(node topology.Node) bool { return !mayBeAlias(host, node.GetPeerHost()) }) {
		return host, nil
	}
	label := host
	for suffix := 2; len(listLabelOwners(site, label)) > 0; suffix++ {
		label = fmt.Sprintf("%s#%d", host, suffix)
	}
	for _, node := range owners {
		// Only two IP addresses show that the node has moved. A DNS name may be an alias of host.
		if peerHost := node.GetPeerHost(); net.ParseIP(peerHost) == nil {
			return "", fmt.Errorf("host=%q is the label of node=%s, whose address is on peer_host=%q; pass --host-label %q if both are one machine, or else --host-label %q",
				host, node.Name, peerHost, host, label)
		}
	}
	return label, nil
}

func listLabelOwners(site *topology.Site, label string) []topology.Node {
	return slices.DeleteFunc(slices.Clone(site.Nodes), func(node topology.Node) bool { return node.Host != label || node.IsRemoved() })
}

// mayBeAlias reports whether name may be the DNS name or the short name of addressHost, as in a file that an operator wrote.
// Two labels for one machine would let it hold two replicas of a shard.
func mayBeAlias(name, addressHost string) bool {
	return net.ParseIP(name) == nil && (net.ParseIP(addressHost) != nil || strings.HasPrefix(addressHost, name+"."))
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
