package engine

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// clusterVersionFileName is an atomic file whose first byte is the version.
const clusterVersionFileName = "cluster-version"

// versionGate holds a node's copy of the cluster version, which only rises. Every packet carries the sender's, and the
// receiver saves it first, so no disk holds a format above its saved version. See journal/cluster-version.md.
type versionGate struct {
	fs        disk.FS
	logger    *slog.Logger
	supported protocol.VersionRange
	saved     atomic.Uint32
	// initial is the version of a cluster in which no node has saved one.
	initial protocol.Version
	// common limits initial to what every build supports of which this process has heard, also through other nodes.
	common protocol.Version
	// lastRejected limits the log to one line per unsupported version.
	lastRejected protocol.Version
	// err is a failed write, which is fatal.
	err error
}

// openVersionGate fails if the directory may hold a format outside supported. It writes nothing.
func openVersionGate(fs disk.FS, logger *slog.Logger, supported protocol.VersionRange) (*versionGate, error) {
	gate := &versionGate{fs: fs, logger: logger, supported: supported, initial: supported.Min, common: supported.Max}
	switch stored, err := storage.ReadAtomicFile(fs, clusterVersionFileName); {
	case errors.Is(err, os.ErrNotExist):
	case err != nil && !errors.Is(err, storage.ErrCorrupt):
		return nil, err
	case len(stored) == 0:
		logger.Error("the cluster version file is damaged; learning the version from peers", "error", err)
	case !supported.CanJoin(protocol.Version(stored[0])):
		return nil, fmt.Errorf("the data directory has cluster_version=%d, but this build supports versions=%s; start a build that supports %[1]d",
			stored[0], supported)
	default:
		gate.saved.Store(uint32(stored[0]))
	}
	return gate, nil
}

func (gate *versionGate) getVersion() protocol.Version { return protocol.Version(gate.saved.Load()) }

// admitVersion raises the saved version to at least version, and reports whether data of that version may be handled.
func (gate *versionGate) admitVersion(version protocol.Version) bool {
	if !gate.supported.CanJoin(version) {
		if version != gate.lastRejected {
			gate.lastRejected = version
			gate.logger.Error("dropping packets of an unsupported cluster version", "cluster_version", version, "supported_versions", gate.supported.String())
		}
		return false
	}
	if version <= gate.getVersion() {
		return true
	}
	// This blocks the event loop once per upgrade. A background write would have to drop or queue every packet meanwhile.
	if gate.err = cmp.Or(gate.err, storage.WriteAtomicFile(gate.fs, clusterVersionFileName, []byte{byte(version)})); gate.err != nil {
		return false
	}
	gate.saved.Store(uint32(version))
	gate.logger.Info("saved the cluster version", "cluster_version", version)
	return true
}

func (gate *versionGate) lowerCommonVersion(version protocol.Version) {
	gate.common = min(gate.common, max(version, gate.supported.Min))
}

// initializeVersion must be called only once a local shard serves. The node has then heard a quorum or the shard's
// registrars, so if it still has no version, neither have they.
func (gate *versionGate) initializeVersion() {
	if gate.getVersion() == 0 {
		gate.admitVersion(min(gate.initial, gate.common))
	}
}

// GetClusterVersion returns the highest version whose formats the node may write, or 0 for the lowest that it supports.
// It is safe for concurrent use.
func (engine *Engine) GetClusterVersion() protocol.Version { return engine.versionGate.getVersion() }

// RaiseClusterVersion is irreversible, and spreads to every node. All of them must support version.
func (engine *Engine) RaiseClusterVersion(version protocol.Version) {
	engine.versionGate.admitVersion(version)
}

// initializeClusterVersion keeps the empty directories of a recovered cluster from finalizing an upgrade. A higher version comes
// from a surviving node, or from the backup.
func (engine *Engine) initializeClusterVersion() {
	if engine.config.Cluster.CountRecoveries() > 0 {
		engine.versionGate.initial = engine.versionGate.supported.Min
	}
	engine.versionGate.initializeVersion()
}

func (engine *Engine) sendVersionedPacket(to topology.NodeID, packet *protocol.Packet) {
	packet.ClusterVersion, packet.ServingMapVersion = engine.GetClusterVersion(), engine.servingMapVersion
	packet.LayoutHash, packet.CommonVersion = engine.getLayoutHash(to), engine.versionGate.common
	engine.describeRecoveries(to, packet)
	engine.config.Send(to, packet)
}
