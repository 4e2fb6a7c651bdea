package record

import (
	"slices"
	"sync"
)

// Recorder collects a Record from concurrent goroutines. Its zero value is ready for use.
type Recorder struct {
	mutex  sync.Mutex
	record Record
}

// AddCall records a completed call.
func (recorder *Recorder) AddCall(call Call) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.record.Calls = append(recorder.record.Calls, call)
}

// AddEvent records an event that lasted from start until now.
func (recorder *Recorder) AddEvent(kind EventKind, start Time, description string) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.record.Events = append(recorder.record.Events, Event{kind, start, GetTime(), description})
}

// GetRecord returns a copy of what has been recorded.
func (recorder *Recorder) GetRecord() Record {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	return Record{slices.Clone(recorder.record.Calls), slices.Clone(recorder.record.Events)}
}
