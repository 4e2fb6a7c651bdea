package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"unsafe"

	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// logStore drives a recordlog.Store and is its disk.Executor.
type logStore struct {
	directory     *disk.Directory
	records       *recordlog.Store
	completions   chan func()
	durableLength int64
}

func (s *logStore) Submit(work func() error, done func(error)) {
	go func() {
		err := work()
		s.completions <- func() { done(err) }
	}()
}

func (s *logStore) open(path string) (err error) {
	if s.directory, err = disk.OpenDirectory(path); err != nil {
		return err
	}
	s.completions = make(chan func(), 1)
	options := recordlog.Options{DurableLength: s.durableLength, HashKey: [2]uint64{rand.Uint64(), rand.Uint64()}}
	s.records, err = recordlog.Open(s.directory, s, "records", options)
	return err
}

func (s *logStore) putNew(key, value []byte) error {
	if existing, err := s.get(key); err != nil || existing != nil {
		return errors.Join(err, fmt.Errorf("key=%s: expected a lookup miss", key))
	}
	return s.records.Put(key, value)
}

func (s *logStore) finishBatch() error {
	for len(s.completions) > 0 || s.records.IsBacklogged() {
		(<-s.completions)()
	}
	return nil
}

func (s *logStore) get(key []byte) ([]byte, error) {
	// The server's keys are strings already, so the conversion must not be timed.
	value, _, err := s.records.Get(unsafe.String(&key[0], len(key)))
	return value, err
}

func (s *logStore) close() (err error) {
	isSynced := false
	s.records.Sync(func(syncErr error) { isSynced, err = true, syncErr })
	for !isSynced {
		(<-s.completions)()
	}
	s.durableLength = s.records.GetLength()
	return errors.Join(err, s.records.Close(), s.directory.Close())
}
