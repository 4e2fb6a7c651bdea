package deadline

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func TestQueueMatchesMap(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		var queue Queue[int]
		expected := map[int]time.Duration{}
		keys, times := rapid.IntRange(0, 8), rapid.Int64Range(0, 20)
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				key, at := keys.Draw(t, "key"), time.Duration(times.Draw(t, "at"))
				queue.Set(key, at)
				expected[key] = at
			},
			"remove": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				queue.Set(key, Never)
				delete(expected, key)
			},
			"pop": func(t *rapid.T) {
				now, earliest := time.Duration(times.Draw(t, "now")), Never
				for _, at := range expected {
					earliest = min(earliest, at)
				}
				if actual := queue.GetEarliest(); actual != earliest {
					t.Fatalf("earliest=%v, expected %v", actual, earliest)
				}
				key, isDue := queue.PopDue(now)
				if at, found := expected[key]; isDue != (earliest <= now) || (isDue && (!found || at != earliest)) {
					t.Fatalf("PopDue(%v) returned key=%d isDue=%v with deadlines=%v", now, key, isDue, expected)
				}
				if isDue {
					delete(expected, key)
				}
			},
		})
	})
}
