package record

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func TestFilesAreMergedWithoutLoss(t *testing.T) {
	call := Call{Request: Request{Operation: Grant, GrantID: "a"}, Response: Response{Status: 201, Body: "{ \"id\":\n\"<ü>\"}"}, Start: GetTime()}
	event := Event{Kind: Available, Start: 1, End: GetTime()}
	path := filepath.Join(t.TempDir(), "record.jsonl")
	if err := (Record{[]Call{call}, []Event{event}}).WriteFile(path); err != nil {
		t.Fatal(err)
	}
	expected := Record{[]Call{call, call}, []Event{event, event}}
	if merged, err := ReadFiles(path, path); err != nil || !reflect.DeepEqual(merged, expected) {
		t.Fatalf("got record=%v error=%v, expected %v", merged, err, expected)
	}
}

func TestMalformedLineIsNamed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record.jsonl")
	for _, malformed := range []string{`{}`, `{"call":{"start":`, `{"event":{"begin":1}}`} {
		if err := os.WriteFile(path, []byte(`{"call":{}}`+"\n"+malformed), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadFiles(path); err == nil || !strings.Contains(err.Error(), "record.jsonl:2") {
			t.Errorf("line=%s: got error=%v", malformed, err)
		}
	}
}
