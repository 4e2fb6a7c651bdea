// Package knownbug marks a test as expected to fail, for a known issue, or for a case outside the documented assumptions.
package knownbug

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// testNameVariable holds the name of the test whose body a child process runs.
const testNameVariable = "ESCROWD_KNOWN_BUG"

// ExpectFailure passes only if body fails with symptom in its output, so it fails once the bug is gone.
// The body runs in a child process, because a *testing.T cannot be unfailed. That process repeats the
// test from its start, so put all of the setup in body.
func ExpectFailure(t *testing.T, symptom string, body func(t *testing.T)) {
	t.Helper()
	if os.Getenv(testNameVariable) == t.Name() {
		body(t)
		return
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+pattern, "-test.timeout=10m")
	command.Env = append(os.Environ(), testNameVariable+"="+t.Name())
	output, runErr := command.CombinedOutput()
	if err := checkFailure(runErr, string(output), symptom); err != nil {
		t.Fatal(err)
	}
	t.Logf("failed as expected, with symptom=%q", symptom)
}

func checkFailure(runErr error, output, symptom string) error {
	if runErr == nil {
		return fmt.Errorf("the test passed, expected symptom=%q: remove ExpectFailure and its known issue or assumption from the docs", symptom)
	}
	if !strings.Contains(output, symptom) {
		return fmt.Errorf("the test failed (%w) without symptom=%q:\n%s", runErr, symptom, output)
	}
	return nil
}
