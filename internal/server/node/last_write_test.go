package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

func TestDiskAgeOutlastsAStartThatDidNotRecover(t *testing.T) {
	path := t.TempDir()
	directory, err := disk.OpenDirectory(path)
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	segmentPath, expected := filepath.Join(path, "segment"), time.Now().Add(-time.Hour).Truncate(time.Second)
	for startIndex := range 2 {
		if err := os.WriteFile(segmentPath, []byte("frame"), 0o600); err != nil {
			t.Fatal(err)
		}
		if startIndex == 0 {
			if err := os.Chtimes(segmentPath, expected, expected); err != nil {
				t.Fatal(err)
			}
		}
		if writtenAt := loadLastWriteTime(directory, path); !writtenAt.Equal(expected) {
			t.Errorf("writtenAt=%v at startIndex=%d, expected %v", writtenAt, startIndex, expected)
		}
	}
}
