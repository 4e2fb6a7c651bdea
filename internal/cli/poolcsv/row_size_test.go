package poolcsv

import (
	"runtime"
	"strings"
	"testing"
)

func TestInvalidFileIsRejectedWithBoundedAllocation(t *testing.T) {
	const fileSize, maxAllocatedBytes = 8 << 20, 256 << 20
	for _, test := range []struct{ prefix, pattern, expected string }{
		{"", ",", "line 1: the row exceeds"},
		{"name,limit\na,1\n\n", ",", "line 4: the row exceeds"},
		{"name,limit\n", ",,,,,,,,\"\n\"", "line 2: the row exceeds"},
		{"name,limit\n", "a\n", "the rest of the file is unchecked"},
	} {
		source := strings.NewReader(test.prefix + strings.Repeat(test.pattern, fileSize/len(test.pattern)))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := ReadTable(source, Options{})
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; err == nil || !strings.Contains(err.Error(), test.expected) || allocatedBytes > maxAllocatedBytes {
			t.Errorf("test=%+q: got allocatedBytes=%d and err=%.200v", test, allocatedBytes, err)
		}
	}
}

func TestEmptyLinesDoNotCountTowardsTheRowSize(t *testing.T) {
	emptyLines := strings.Repeat("\n", 1<<19)
	if table, err := ReadTable(strings.NewReader(emptyLines+"name,limit\na,1"+emptyLines+"b,2"+emptyLines), Options{}); err != nil || len(table.Rows) != 2 {
		t.Errorf("got rows=%v and err=%v, expected 2 rows", table.Rows, err)
	}
}
