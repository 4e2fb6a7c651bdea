package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
)

// line is one line of a record file. Exactly one member is set.
type line struct {
	Call  *Call  `json:"call,omitempty"`
	Event *Event `json:"event,omitempty"`
}

// WriteFile saves the record as JSON Lines, events first.
func (record Record) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	// These types always encode, and Flush returns the first write error.
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	for _, event := range record.Events {
		_ = encoder.Encode(line{Event: &event})
	}
	for _, call := range record.Calls {
		_ = encoder.Encode(line{Call: &call})
	}
	return errors.Join(writer.Flush(), file.Close())
}

// ReadFiles reads and merges record files.
func ReadFiles(paths ...string) (Record, error) {
	var merged Record
	for _, path := range paths {
		if err := merged.appendFile(path); err != nil {
			return Record{}, err
		}
	}
	return merged, nil
}

func (record *Record) appendFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	for lineNumber := 1; ; lineNumber++ {
		var next line
		switch err := decoder.Decode(&next); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("%s:%d: %w", path, lineNumber, err)
		case (next.Call == nil) == (next.Event == nil):
			return fmt.Errorf(`%s:%d: expected exactly one of "call" and "event"`, path, lineNumber)
		case next.Call != nil:
			record.Calls = append(record.Calls, *next.Call)
		default:
			record.Events = append(record.Events, *next.Event)
		}
	}
}
