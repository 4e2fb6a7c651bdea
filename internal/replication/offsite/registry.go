package offsite

import (
	"errors"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage"
)

// registryFileName is an atomic file of concatenated protocol.HolderRecords.
const registryFileName = "copy-holders"

// registry saves which nodes of this site hold copies, so that a recovery notices one that is down or has lost its disk.
type registry struct {
	config  *Config
	records []protocol.HolderRecord
	// pending holds the requests that the next write acknowledges.
	pending   []protocol.HolderRecord
	isWriting bool
	// isSaved is set while this process has synced all of records.
	isSaved bool
}

// loadRecords blocks.
func (r *registry) loadRecords() error {
	data, err := storage.ReadAtomicFile(r.config.FS, registryFileName)
	for err == nil && len(data) > 0 {
		var record protocol.HolderRecord
		data, err = record.UnmarshalMsg(data)
		r.records = append(r.records, record)
	}
	if errors.Is(err, storage.ErrCorrupt) {
		r.config.Logger.Error("ignoring the damaged records of off-site copies", "error", err)
		return nil
	}
	return storage.IgnoreNotExist(err)
}

func (r *registry) saveRecord(record protocol.HolderRecord) {
	if index := slices.IndexFunc(r.records, func(saved protocol.HolderRecord) bool { return saved.ID.Shard == record.ID.Shard }); index < 0 {
		r.records, r.isSaved = append(r.records, record), false
	} else if record.Session.Compare(r.records[index].Session) > 0 {
		r.records[index], r.isSaved = record, false
	}
	if r.isSaved {
		r.acknowledgeRecord(record)
		return
	}
	if !slices.Contains(r.pending, record) {
		r.pending = append(r.pending, record)
	}
	r.startWrite()
}

func (r *registry) startWrite() {
	if r.isWriting || len(r.pending) == 0 {
		return
	}
	var data []byte
	for _, record := range r.records {
		data, _ = record.MarshalMsg(data) // It has only integers.
	}
	requests := r.pending
	r.isWriting, r.pending = true, nil
	r.config.Executor.Submit(func() error { return storage.WriteAtomicFile(r.config.FS, registryFileName, data) }, func(err error) {
		if r.isWriting = false; err != nil {
			r.config.Logger.Error("cannot save the records of off-site copies", "error", err)
			requests = nil
		}
		for _, record := range requests {
			r.acknowledgeRecord(record)
		}
		r.isSaved = err == nil && len(r.pending) == 0
		r.startWrite()
	})
}

func (r *registry) acknowledgeRecord(record protocol.HolderRecord) {
	r.config.Send(record.Holder, protocol.CopyMessage{Kind: protocol.CopyRecordAck, ID: record.ID, Session: record.Session})
}
