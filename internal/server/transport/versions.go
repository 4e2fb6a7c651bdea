package transport

import (
	"fmt"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// versionOffer is the part of a hello from which both sides derive whether they can exchange packets.
type versionOffer struct {
	Supported      protocol.VersionRange
	ClusterVersion protocol.Version
	_              byte
}

func (transport *Transport) makeVersionOffer() versionOffer {
	return versionOffer{Supported: protocol.SupportedVersions, ClusterVersion: transport.getClusterVersion()}
}

// checkPeer requires a common range that includes the cluster version of each side.
func (local versionOffer) checkPeer(peer versionOffer) error {
	common, found := local.Supported.Intersect(peer.Supported)
	if !found || !common.CanJoin(local.ClusterVersion) || !common.CanJoin(peer.ClusterVersion) {
		return fmt.Errorf("the peer supports versions=%s and has cluster_version=%d, but this node supports versions=%s and has cluster_version=%d",
			peer.Supported, peer.ClusterVersion, local.Supported, local.ClusterVersion)
	}
	return nil
}
