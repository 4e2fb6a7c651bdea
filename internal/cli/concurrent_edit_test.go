package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

const concurrentCommandCount = 8

// runConcurrently runs one command line per index at once, and returns how many succeeded.
func runConcurrently(t *testing.T, formatLine func(index int) string) int {
	var commands sync.WaitGroup
	var successCount atomic.Int64
	start := make(chan struct{})
	for index := range concurrentCommandCount {
		root := NewRootCommand()
		root.SetArgs(strings.Fields(formatLine(index)))
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		commands.Go(func() {
			if <-start; root.ExecuteContext(t.Context()) == nil {
				successCount.Add(1)
			}
		})
	}
	close(start)
	commands.Wait()
	return int(successCount.Load())
}

func TestConcurrentEditsAreAllSaved(t *testing.T) {
	t.Chdir(t.TempDir())
	if count := runConcurrently(t, func(int) string { return "init --dir . fra=a,b,c" }); count != 1 {
		t.Errorf("init succeeded count=%d times, expected once", count)
	}
	for _, step := range []struct {
		line, listLine, fragment string
		expectedCount            int
	}{
		{"token issue shop-%d", "token list", "shop-", concurrentCommandCount},
		{"token revoke shop-%d", "token list", "shop-", 0},
		{"node add fra host-%d", "config check", "spare", concurrentCommandCount},
		{"node add --shard fra shard-host-%d", "config check", "added", concurrentCommandCount},
		{"site add site%[1]d=x%[1]d,y%[1]d,z%[1]d", "config check", "added", 4 * concurrentCommandCount},
		{"cert issue fra-0 --shared-name name-%d", "cluster.toml", "name-", concurrentCommandCount},
		{"cert new-ca --ca-key private/ca-%d.pem", "credentials/ca.pem", "BEGIN", concurrentCommandCount + 1},
	} {
		successCount := runConcurrently(t, func(index int) string { return fmt.Sprintf(step.line, index) })
		content, err := os.ReadFile(step.listLine)
		if err != nil {
			content = []byte(checkCommandLine(t, step.listLine, false, ""))
		}
		if count := strings.Count(string(content), step.fragment); count != step.expectedCount || successCount != concurrentCommandCount {
			t.Errorf("line=%q: successCount=%d, and count=%d of %q remain; expected %d", step.line, successCount, count, step.fragment, step.expectedCount)
		}
	}
}
