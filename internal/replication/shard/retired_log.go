package shard

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// retiredLogSuffix follows the name of a record log, and names the atomic file that holds its protocol.StoredLog.
const retiredLogSuffix = ".retired"

// ErrLogIsOpening means that a repeat of ReadRetiredLog will succeed.
var ErrLogIsOpening = errors.New("the retired record log is being verified")

// retiredLog is the record log of a retired replica. It is open only while a recovery reads it.
type retiredLog struct {
	protocol.StoredLog
	records   *recordlog.Store
	isOpening bool
	// completeAt is that of logAge.
	completeAt time.Duration
}

func getRetiredLogName(log protocol.StoredLog) string {
	return formatRecordsName(log.Shard, log.RecoveryNumber) + retiredLogSuffix
}

// loadRetiredLogs blocks.
func (m *ReplicaManager) loadRetiredLogs() error {
	names, err := m.config.FS.List()
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, retiredLogSuffix) }) {
		var log protocol.StoredLog
		data, err := storage.ReadAtomicFile(m.config.FS, name)
		if err == nil {
			_, err = log.UnmarshalMsg(data)
		}
		if err != nil {
			m.config.Logger.Error("ignoring a retired record log", "file", name, "error", err)
			continue
		}
		m.addRetiredLog(log, 0)
	}
	return err
}

func (m *ReplicaManager) addRetiredLog(log protocol.StoredLog, completeAt time.Duration) {
	if known := m.findRetiredLog(log); known != nil {
		known.StoredLog, known.completeAt = log, completeAt
	} else if log.Length > 0 {
		m.retiredLogs = append(m.retiredLogs, &retiredLog{StoredLog: log, completeAt: completeAt})
	}
}

func (m *ReplicaManager) findRetiredLog(log protocol.StoredLog) *retiredLog {
	for _, retired := range m.retiredLogs {
		if retired.Shard == log.Shard && retired.RecoveryNumber == log.RecoveryNumber {
			return retired
		}
	}
	return nil
}

// ListRetiredLogs returns the logs that a new incarnation can inherit. isComplete is false while a replica is being retired.
func (m *ReplicaManager) ListRetiredLogs() (logs []protocol.StoredLog, isComplete bool) {
	for _, retired := range m.retiredLogs {
		logs = append(logs, retired.StoredLog)
	}
	return logs, !slices.ContainsFunc(m.replicas, (*replica).isRetired)
}

// ReadRetiredLog is recordlog.Store.ReadRaw for the chunk that continues prefix.
func (m *ReplicaManager) ReadRetiredLog(prefix protocol.StoredLog, maxSize int, done func(chunk []byte, err error)) {
	switch retired := m.findRetiredLog(prefix); {
	case retired == nil:
		done(nil, fmt.Errorf("this node has no intact file=%q", formatRecordsName(prefix.Shard, prefix.RecoveryNumber)))
	case retired.records == nil:
		m.openRetiredLog(retired)
		done(nil, ErrLogIsOpening)
	default:
		retired.records.ReadRaw(prefix.Length, prefix.Checksum, min(maxSize, m.config.Tuning.ChunkBytes), func(chunk []byte, err error) {
			if errors.Is(err, storage.ErrClosed) {
				err = ErrLogIsOpening
			}
			if length, _, _ := recordlog.GetChunkEnd(chunk); length == retired.Length {
				err = errors.Join(err, retired.closeRecords())
			}
			done(chunk, err)
		})
	}
}

// openRetiredLog forgets a damaged log, so that a repeated recovery selects another.
func (m *ReplicaManager) openRetiredLog(retired *retiredLog) {
	if retired.isOpening {
		return
	}
	retired.isOpening = true
	var records *recordlog.Store
	config, name := m.config, formatRecordsName(retired.Shard, retired.RecoveryNumber)
	options := m.makeRecordOptions(&checkpoint{Image: image{RecordLength: retired.Length, RecordChecksum: retired.Checksum}})
	config.Executor.Submit(func() (err error) {
		records, err = recordlog.Open(config.FS, config.Executor, name, options)
		return err
	}, func(err error) {
		if retired.records, retired.isOpening = records, false; err != nil {
			config.Logger.Error("ignoring a retired record log", "file", name, "error", err)
			m.retiredLogs = slices.DeleteFunc(m.retiredLogs, func(other *retiredLog) bool { return other == retired })
		}
	})
}

func (retired *retiredLog) closeRecords() (err error) {
	if retired.records != nil {
		err, retired.records = retired.records.Close(), nil
	}
	return err
}
