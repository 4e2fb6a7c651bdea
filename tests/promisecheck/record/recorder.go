package record

import (
	"slices"
	"sync"
)

// Recorder collects a Record from concurrent goroutines. Its zero value is ready for use.
type Recorder struct {
	mutex  sync.Mutex
	record Record
	// pendingCalls have no response yet.
	pendingCalls map[*Call]bool
}

// RecordCall records call with its times and the response of sendRequest.
func (recorder *Recorder) RecordCall(call Call, sendRequest func() Response) Response {
	recorder.mutex.Lock()
	if recorder.pendingCalls == nil {
		recorder.pendingCalls = map[*Call]bool{}
	}
	call.Start, recorder.pendingCalls[&call] = GetTime(), true
	recorder.mutex.Unlock()

	response := sendRequest()
	end := GetTime()

	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	delete(recorder.pendingCalls, &call)
	call.Response, call.End = response, end
	recorder.record.Calls = append(recorder.record.Calls, call)
	return response
}

// ListStartedCalls returns the completed calls, and the pending ones as if they had just timed out.
func (recorder *Recorder) ListStartedCalls() []Call {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	calls := slices.Clone(recorder.record.Calls)
	for pending := range recorder.pendingCalls {
		call := *pending
		call.End = GetTime()
		calls = append(calls, call)
	}
	return calls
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
