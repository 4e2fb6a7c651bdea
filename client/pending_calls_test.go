package client

import (
	"maps"
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func TestPendingCallsBehaveAsAMap(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		var pending pendingCalls
		expected := map[int64]*itemCall{}
		for _, index := range rapid.SliceOfN(rapid.Int64Range(0, 3*pendingPageSize), 0, 300).Draw(t, "indexes") {
			if pending.getCall(index) != expected[index] {
				t.Fatalf("index=%d has the wrong call", index)
			}
			if expected[index] != nil {
				pending.removeCall(index)
				delete(expected, index)
			} else {
				expected[index] = &itemCall{}
				pending.addCall(index, expected[index])
			}
		}
		if actual := maps.Collect(pending.rangeCalls()); !maps.Equal(actual, expected) || pending.count != len(expected) || len(pending.pages) > len(expected) {
			t.Fatalf("got calls=%v with count=%d in page_count=%d, expected %v", actual, pending.count, len(pending.pages), expected)
		}
	})
}
