package ledger

import "slices"

// scratchStore discards its rows, and keeps its records to itself.
type scratchStore struct {
	Store
	records map[string][]byte
}

func (*scratchStore) PutRow(string, []byte) {}
func (*scratchStore) DeleteRow(string)      {}

func (store *scratchStore) PutRecord(key string, value []byte) {
	store.records[key] = slices.Clone(value)
}

func (store *scratchStore) GetRecord(key string) (value []byte, found bool, err error) {
	if value, found = store.records[key]; found {
		return value, true, nil
	}
	return store.Store.GetRecord(key)
}

// NewScratch returns a Ledger on the committed rows whose changes are never saved.
func (ledger *Ledger) NewScratch() (*Ledger, error) {
	scratch, err := Load(&scratchStore{ledger.store, map[string][]byte{}})
	if err == nil {
		scratch.wallMillis, scratch.clock = ledger.wallMillis, ledger.clock
	}
	return scratch, err
}
