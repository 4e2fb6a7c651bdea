package shard

import (
	"github.com/escrowd/escrowd/internal/base/cpucache"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// kindLookup caches which kinds of records may exist about one id, committed or not. A call asks for several, and most do
// not exist, so one probe of the index and of each uncommitted batch answers them all. Any new record clears it.
type kindLookup struct {
	id string
	// kinds has a bit for each kind of recordlog.SplitKey.
	kinds uint32
}

// PrefetchRecord prepares the lookups of the records about id, which should follow within a few dozen calls.
func (l *Leadership) PrefetchRecord(id string) {
	hash := hashBatchKey(id)
	l.open.prefetchSlot(hash)
	for _, pending := range l.inflight {
		pending.prefetchSlot(hash)
	}
	l.records.PrefetchKey(id)
}

// MayHaveRecord is false only if GetRecord would not find the key prefix+id. prefix is empty or one control character.
func (l *Leadership) MayHaveRecord(prefix, id string) bool {
	if _, idKind := recordlog.SplitKey(id); id == "" || idKind != 0 {
		return true
	}
	if id != l.lookup.id {
		hash := hashBatchKey(id)
		kinds := l.records.GetKinds(id) | l.open.getKinds(hash)
		for _, pending := range l.inflight {
			kinds |= pending.getKinds(hash)
		}
		l.lookup = kindLookup{id, kinds}
	}
	_, kind := recordlog.SplitKey(prefix)
	return l.lookup.kinds>>kind&1 != 0
}

// lacksKey reports whether the last lookup has shown that key has no record.
func (lookup *kindLookup) lacksKey(key string) bool {
	id, kind := recordlog.SplitKey(key)
	return lookup.kinds>>kind&1 == 0 && id == lookup.id && id != ""
}

func (b *batch) prefetchSlot(hash uint32) { cpucache.LoadObject(&b.slots[hash&uint32(len(b.slots)-1)]) }

// getKinds relies on hashBatchKey, which adds the kind above the bits that select the first slot. In a larger table it cannot tell.
func (b *batch) getKinds(idHash uint32) (kinds uint32) {
	if len(b.slots) > 1<<kindShift {
		return ^uint32(0)
	}
	mask := uint32(len(b.slots) - 1)
	for index := idHash & mask; b.slots[index].position != 0; index = (index + 1) & mask {
		if difference := b.slots[index].hash - idHash; difference%(1<<kindShift) == 0 {
			kinds |= 1 << (difference >> kindShift)
		}
	}
	return kinds
}
