package config

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

func TestFileIsNotReloadedWhileItIsBeingWritten(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), FileName)
		var loaded []string
		go WatchFiles(t.Context(), []string{path}, func() error {
			content, err := os.ReadFile(path)
			loaded = append(loaded, string(content))
			return err
		}, func(err error) { t.Error(err) })
		for length := range len(validText) + 1 {
			if err := os.WriteFile(path, []byte(validText[:length]), 0o600); err != nil {
				t.Fatal(err)
			}
			time.Sleep(debounceInterval / 3)
		}
		time.Sleep(2 * pollInterval)
		if synctest.Wait(); !slices.Equal(loaded, []string{validText}) {
			t.Errorf("loaded=%q, expected only the complete text", loaded)
		}
	})
}
