package shard

import (
	"errors"
	"fmt"
	"os"

	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage"
)

// machineFileName is the file that holds the Config.MachineID under which every replica last recovered.
const machineFileName = "machine"

// detectMove must precede the first poll. It blocks. A missing or damaged file shows no move.
func (m *ReplicaManager) detectMove() error {
	saved, err := storage.ReadAtomicFile(m.config.FS, machineFileName)
	if err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, storage.ErrCorrupt) {
		return err
	}
	m.isMachineIDUnsaved = string(saved) != m.config.MachineID
	for _, r := range m.replicas {
		r.recovery.HasMoved = m.isMachineIDUnsaved && len(saved) > 0
	}
	return nil
}

// saveMachineID waits until no replica is still recovering from the move, so that a restart does not hide it.
func (m *ReplicaManager) saveMachineID() {
	if !m.isMachineIDUnsaved || m.err != nil {
		return
	}
	isMovePending := false
	for _, r := range m.replicas {
		r.recovery.HasMoved = r.recovery.HasMoved && r.watermark.Member == 0 && r.recovery.Phase != recovery.PhaseRemoved
		isMovePending = isMovePending || r.recovery.HasMoved
	}
	if isMovePending {
		return
	}
	fs, machineID := m.config.FS, m.config.MachineID
	m.isMachineIDUnsaved = false
	m.config.Executor.Submit(func() error { return storage.WriteAtomicFile(fs, machineFileName, []byte(machineID)) }, func(err error) {
		if err != nil {
			m.setError(fmt.Errorf("write file=%q: %w", machineFileName, err))
		}
	})
}
