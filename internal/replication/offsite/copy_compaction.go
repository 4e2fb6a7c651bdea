package offsite

import (
	"cmp"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// copyCompaction is zero between compactions.
type copyCompaction struct {
	job *recordlog.Compaction
	// isBusy is set during the preparation, and during a step.
	isBusy bool
}

// GetCompactedGeneration returns the ToGeneration of the last protocol.FreedPools whose records are gone.
func (c *Copy) GetCompactedGeneration() uint64 { return c.records.GetCompactedGeneration() }

func (c *Copy) isCompacting() bool { return c.compaction != copyCompaction{} }

// startCompaction may ignore freed, which the leader repeats until GetCompactedGeneration includes it.
func (c *Copy) startCompaction(freed *protocol.FreedPools) {
	if c.isCompacting() || freed.FromGeneration != c.GetCompactedGeneration() || c.records.GetLength() != c.current.End.Length {
		return
	}
	c.compaction.isBusy, c.needsCheckpoint = true, true
	c.records.SealSegment()
	fileName, length := formatFileName(c.current.ID, freedSuffix), c.current.End.Length
	c.Sync(func(syncErr error) {
		var filter recordlog.Filter
		c.storage.Executor.Submit(func() error {
			if syncErr != nil {
				return syncErr
			}
			names, err := addFreedPools(c.storage.FS, fileName, freed.Names)
			filter = c.storage.Retention.NewPoolFilter(names)
			return err
		}, func(err error) {
			if c.compaction.isBusy, c.err = false, cmp.Or(c.err, err); c.err == nil {
				c.compaction.job = c.records.StartCompaction(freed.ToGeneration, length, filter)
			}
		})
	})
}

// addFreedPools returns all names so far, since a cart's record is obsolete only with the last of its pools. It blocks.
func addFreedPools(fs disk.FS, fileName string, added []string) ([]string, error) {
	data, err := storage.ReadAtomicFile(fs, fileName)
	if storage.IgnoreNotExist(err) != nil {
		return nil, err
	}
	names := append(strings.FieldsFunc(string(data), func(character rune) bool { return character == '\n' }), added...)
	slices.Sort(names)
	names = slices.Compact(names)
	return names, storage.WriteAtomicFile(fs, fileName, []byte(strings.Join(names, "\n")))
}

// HasCompactionStep reports whether RunCompactionStep may be called.
func (c *Copy) HasCompactionStep() bool {
	return c.compaction.job != nil && !c.compaction.isBusy && c.err == nil
}

// RunCompactionStep starts a bounded part of the compaction. The next Sync returns its error.
func (c *Copy) RunCompactionStep() {
	c.compaction.isBusy = true
	c.compaction.job.RunStep(func(isFinished bool, err error) {
		if c.compaction.isBusy, c.err = false, cmp.Or(c.err, err); isFinished || err != nil {
			c.compaction.job = nil
		}
	})
}
