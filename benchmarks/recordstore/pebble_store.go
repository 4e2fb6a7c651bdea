package main

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// pebbleStore is tuned for lookup misses: Bloom filters on every level, one
// iterator and one write batch per loop iteration, no compression, and no log of its
// own, because the node's WAL already has the records.
type pebbleStore struct {
	database *pebble.DB
	iterator *pebble.Iterator
	batch    *pebble.Batch
	value    []byte
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func (s *pebbleStore) open(path string) (err error) {
	options := &pebble.Options{DisableWAL: true, MemTableSize: 16 << 20, CacheSize: 128 << 20, Logger: quietLogger{pebble.DefaultLogger}}
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	s.database, err = pebble.Open(path, options)
	return err
}

func (s *pebbleStore) putNew(key, value []byte) (err error) {
	if s.iterator == nil {
		// DB.Get skips the filters of level 6, which holds most keys.
		if s.iterator, err = s.database.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return err
		}
		s.batch = s.database.NewBatch()
	}
	if s.iterator.SeekPrefixGE(key) {
		return fmt.Errorf("key=%s: expected a lookup miss", key)
	}
	return s.batch.Set(key, value, nil)
}

func (s *pebbleStore) finishBatch() error {
	err := errors.Join(s.iterator.Close(), s.batch.Commit(pebble.NoSync), s.batch.Close())
	s.iterator = nil
	return err
}

func (s *pebbleStore) get(key []byte) ([]byte, error) {
	value, closer, err := s.database.Get(key)
	if err != nil {
		return nil, err
	}
	s.value = append(s.value[:0], value...)
	return s.value, closer.Close()
}

func (s *pebbleStore) close() error { return errors.Join(s.database.Flush(), s.database.Close()) }
