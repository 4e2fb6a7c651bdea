package ledger

import "github.com/escrowd/escrowd/internal/base/changelog"

// poolChanges holds names, so that it keeps no evicted pool in memory.
type poolChanges struct {
	log changelog.Log[string]
	// itemsByName is nil until TrackChanges, so a shard that nobody reads records nothing.
	itemsByName map[string]*changelog.Item[string]
}

// TrackChanges returns the log of the pools that were written to a batch since its first call.
func (ledger *Ledger) TrackChanges() *changelog.Log[string] {
	if ledger.changes.itemsByName == nil {
		ledger.changes.itemsByName = map[string]*changelog.Item[string]{}
	}
	return &ledger.changes.log
}

// RecordChange moves a pool of the ledger to the end of the log of TrackChanges.
func (ledger *Ledger) RecordChange(name string) {
	changes := &ledger.changes
	if changes.itemsByName == nil {
		return
	}
	item := changes.itemsByName[name]
	if item == nil {
		item = &changelog.Item[string]{Value: name}
		changes.itemsByName[name] = item
	}
	changes.log.RecordChange(item)
}
