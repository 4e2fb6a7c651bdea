package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/testing/longtest"
)

var (
	directoryChangePattern = regexp.MustCompile(`(?:rename|mkdir|unlink)\w*\(.*"([^"]+)"`)
	syncPattern            = regexp.MustCompile(`sync\(\d+<([^>]+)>`)
)

// traceFileCalls runs a command with its standard output appended to outputPath, and returns its successful system calls that
// change or sync a directory or sync a file.
func traceFileCalls(t *testing.T, line, outputPath string) []string {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), "strace", "-o", os.DevNull, "true").CombinedOutput(); err != nil {
		t.Skipf("strace is unavailable: err=%v output=%s", err, output)
	}
	executable, err := os.Executable()
	requireNoError(t, err)
	output, err := os.OpenFile(outputPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	requireNoError(t, err)
	defer output.Close()
	tracePath := filepath.Join(t.TempDir(), "trace")
	arguments := []string{"-fyz", "-o", tracePath, "-e", "trace=/^(rename|mkdir|unlink|fsync|fdatasync)", executable}
	command := exec.CommandContext(t.Context(), "strace", append(arguments, strings.Fields(line)...)...)
	command.Stdout = output
	requireNoError(t, command.Run())
	return strings.Split(string(readTestFile(t, tracePath)), "\n")
}

func findSyncIndex(calls []string, path string) int {
	path, _ = filepath.Abs(path)
	path, _ = filepath.EvalSymlinks(path)
	return slices.IndexFunc(calls, func(call string) bool {
		match := syncPattern.FindStringSubmatch(call)
		return match != nil && match[1] == path
	})
}

// requireSyncedDirectories ignores temporary files, whose names start with a dot.
func requireSyncedDirectories(t *testing.T, calls []string) {
	t.Helper()
	changeCount := 0
	for index, call := range calls {
		if match := directoryChangePattern.FindStringSubmatch(call); match != nil && !strings.HasPrefix(filepath.Base(match[1]), ".") {
			if changeCount++; findSyncIndex(calls[index:], filepath.Dir(match[1])) < 0 {
				t.Errorf("no sync of the directory follows call=%s", call)
			}
		}
	}
	if changeCount == 0 {
		t.Errorf("calls=%q change no directory", calls)
	}
}

func TestCommandsSyncEachDirectoryThatTheyChange(t *testing.T) {
	t.Chdir(t.TempDir())
	requireSyncedDirectories(t, traceFileCalls(t, "init --dir new/cluster fra=a,b,c", os.DevNull))
	t.Chdir("new/cluster")
	for _, line := range []string{"token revoke sell", "cert new-ca", "cert issue --shared-name shop.example", "cert retire-ca"} {
		requireSyncedDirectories(t, traceFileCalls(t, line, os.DevNull))
	}
	if calls := traceFileCalls(t, "token issue shop", "shop.token"); findSyncIndex(calls, "shop.token") < 0 {
		t.Errorf("calls=%q do not sync the printed token", calls)
	}
}

func TestEventsAreSyncedOnWholeLinesBeforeTheirCursor(t *testing.T) {
	longtest.SkipByDefault(t)
	startRemoteCluster(t)
	runRemoteSteps(t, []remoteStep{{line: "pool create show 10"}, {line: "grant create show 3 --id @fra:a"}})
	outputPath, cursorPath := filepath.Join(t.TempDir(), "events"), filepath.Join(t.TempDir(), "cursor")
	const tornLine = `{"event_id":"`
	requireNoError(t, os.WriteFile(outputPath, []byte(tornLine), 0o600))
	calls := traceFileCalls(t, "events --cursor-file "+cursorPath, outputPath)
	requireSyncedDirectories(t, calls)
	renameIndex := slices.IndexFunc(calls, func(call string) bool { return strings.Contains(call, `"`+cursorPath+`"`) })
	if renameIndex < 0 || findSyncIndex(calls[:renameIndex], outputPath) < 0 {
		t.Errorf("calls=%q do not sync the output before they replace the cursor", calls)
	}
	if output := string(readTestFile(t, outputPath)); !strings.HasPrefix(output, tornLine+"\n{") {
		t.Errorf("output=%q, expected a line break after the torn line", output)
	}
}
