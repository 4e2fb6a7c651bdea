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
	// lastRejected limits the log to one line per unsupported version.
	lastRejected protocol.Version
	// err is a failed write, which is fatal.
	err error
}

// openVersionGate fails if the directory may hold a format above supported. It raises a lower or missing version to
// supported.Min, and must precede every other write: a build that cannot read what follows then refuses the directory.
func openVersionGate(fs disk.FS, logger *slog.Logger, supported protocol.VersionRange) (*versionGate, error) {
	gate := &versionGate{fs: fs, logger: logger, supported: supported}
	switch stored, err := storage.ReadAtomicFile(fs, clusterVersionFileName); {
	case errors.Is(err, os.ErrNotExist):
	case err != nil && !errors.Is(err, storage.ErrCorrupt):
		return nil, err
	case len(stored) == 0:
		logger.Error("the cluster version file is damaged; learning the version from peers", "error", err)
	case protocol.Version(stored[0]) > supported.Max:
		return nil, fmt.Errorf("the data directory has cluster_version=%d, but this build supports versions=%s; start a build that supports %[1]d",
			stored[0], supported)
	default:
		gate.saved.Store(uint32(stored[0]))
	}
	if !gate.admitVersion(supported.Min) {
		return nil, fmt.Errorf("save cluster_version=%d: %w", supported.Min, gate.err)
	}
	return gate, nil
}

func (gate *versionGate) getVersion() protocol.Version { return protocol.Version(gate.saved.Load()) }

// admitVersion raises the saved version to at least version, and reports whether data of that version may be handled.
func (gate *versionGate) admitVersion(version protocol.Version) bool {
	if version > gate.supported.Max {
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

// GetClusterVersion returns the highest version whose formats the node may write. It is safe for concurrent use.
func (engine *Engine) GetClusterVersion() protocol.Version { return engine.versionGate.getVersion() }

// RaiseClusterVersion is irreversible, and spreads to every node. All of them must support version.
func (engine *Engine) RaiseClusterVersion(version protocol.Version) {
	engine.versionGate.admitVersion(version)
}

func (engine *Engine) sendVersionedPacket(to topology.NodeID, packet *protocol.Packet) {
	packet.ClusterVersion, packet.ServingMapVersion = engine.GetClusterVersion(), engine.servingMapVersion
	packet.LayoutHash = engine.getLayoutHash(to)
	engine.describeRecoveries(to, packet)
	engine.config.Send(to, packet)
}
