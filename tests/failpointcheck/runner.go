package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// coresPerProcess is above 1 because a process that runs seeds uses every core.
const coresPerProcess = 4

// testMessagePattern matches the first line of a message from testing.T.
var testMessagePattern = regexp.MustCompile(`\w+\.go:\d+: .{0,140}`)

// runner builds and runs the tests that a catalog names.
type runner struct {
	// packageRoot is the relative directory that holds the entries' packages.
	packageRoot     string
	outputDirectory string
	seedCount       int
	report          io.Writer
}

// checkCatalog reports one line per entry, and returns every failure.
func (runner runner) checkCatalog(ctx context.Context, selected catalog) error {
	// A control is a run of a test without a failpoint. It also fills the test's counters.
	var controls []entry
	isBuilt, hasControl := map[string]bool{}, map[entry]bool{}
	for _, control := range selected.listEntries() {
		if control.name = ""; !hasControl[control] {
			controls, hasControl[control] = append(controls, control), true
		}
		if !isBuilt[control.packagePath] {
			isBuilt[control.packagePath] = true
			_, tags, _ := strings.Cut(control.packagePath, ":")
			if _, err := runGo(ctx, "test", "-c", "-tags=failpoints,"+tags, "-o", runner.getBinaryPath(control), runner.getPackageDirectory(control)); err != nil {
				return err
			}
		}
	}
	return errors.Join(
		runner.checkEntries(ctx, "control", controls, runner.checkControl),
		runner.checkEntries(ctx, "rare path", selected.rarePaths, runner.checkRarePath),
		runner.checkEntries(ctx, "failpoint", selected.failpoints, runner.checkFailpoint))
}

func (runner runner) checkEntries(ctx context.Context, kind string, entries []entry, check func(context.Context, entry) (evidence string, err error)) error {
	var group errgroup.Group
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/coresPerProcess))
	var reportMutex sync.Mutex
	errs := make([]error, len(entries))
	for index, entry := range entries {
		group.Go(func() error {
			evidence, err := check(ctx, entry)
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if err != nil {
				evidence, errs[index] = "FAILED", fmt.Errorf("test=%s.%s %w", entry.packagePath, entry.test, err)
			}
			reportMutex.Lock()
			defer reportMutex.Unlock()
			_, err = fmt.Fprintf(runner.report, "%-9s  %-40s %s.%s: %s\n", kind, entry.name, entry.packagePath, entry.test, evidence)
			return err
		})
	}
	return errors.Join(group.Wait(), errors.Join(errs...))
}

func (runner runner) checkControl(ctx context.Context, control entry) (string, error) {
	counterDirectory := runner.getCounterDirectory(control)
	if err := os.MkdirAll(counterDirectory, 0o700); err != nil {
		return "", err
	}
	startTime := time.Now()
	output, err := runner.runTest(ctx, control, counterDirectory)
	if err != nil {
		return "", fmt.Errorf("fails without a failpoint: %w\n%s", err, output)
	}
	if !hasVerdict(output, "PASS", control) {
		return "", errors.New("does not exist or was skipped")
	}
	return fmt.Sprintf("passed in %v", time.Since(startTime).Round(time.Millisecond)), nil
}

func (runner runner) checkRarePath(_ context.Context, rarePath entry) (string, error) {
	counter, err := os.ReadFile(filepath.Join(runner.getCounterDirectory(rarePath), rarePath.name))
	if errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("never reaches rarePath=%s", rarePath.name)
	} else if err != nil {
		return "", err
	}
	var count uint64
	_, err = binary.Decode(counter, binary.NativeEndian, &count)
	return fmt.Sprintf("count=%d", count), err
}

// checkFailpoint accepts only a failed assertion. A crash would not show that the test checks the rule.
func (runner runner) checkFailpoint(ctx context.Context, failpoint entry) (string, error) {
	output, err := runner.runTest(ctx, failpoint, "")
	if err == nil {
		return "", fmt.Errorf("does not detect failpoint=%s", failpoint.name)
	}
	if exit, hasExited := errors.AsType[*exec.ExitError](err); !hasExited || exit.ExitCode() != 1 || !hasVerdict(output, "FAIL", failpoint) {
		return "", fmt.Errorf("crashes with failpoint=%s instead of failing an assertion: %w\n%s", failpoint.name, err, output)
	}
	return string(testMessagePattern.Find(output)), nil
}

// runTest runs an entry's test with the failpoint entry.name enabled, if that is not empty.
func (runner runner) runTest(ctx context.Context, entry entry, counterDirectory string) ([]byte, error) {
	command := exec.CommandContext(ctx, runner.getBinaryPath(entry), "-test.v", "-test.run=^"+entry.test+"$")
	if entry.test == seedsTest {
		// Each seed has its own timeout.
		command.Args = append(command.Args, "-max-failures=1", "-seeds="+strconv.Itoa(runner.seedCount))
	} else {
		command.Args = append(command.Args, "-test.timeout=5m")
	}
	command.Dir = runner.getPackageDirectory(entry)
	command.Env = append(command.Environ(),
		"ESCROWD_FAILPOINT="+entry.name, "ESCROWD_COUNTER_DIRECTORY="+counterDirectory, "RAPID_NOFAILFILE=true", longtest.Variable+"=1")
	return command.CombinedOutput()
}

func hasVerdict(output []byte, verdict string, entry entry) bool {
	return bytes.Contains(output, fmt.Appendf(nil, "--- %s: %s (", verdict, entry.test))
}

func runGo(ctx context.Context, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, "go", arguments...)
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("run command=%q: %w\n%s", command, err, output)
	}
	return string(output), nil
}

func (runner runner) getPackageDirectory(entry entry) string {
	directory, _, _ := strings.Cut(entry.packagePath, ":")
	return "./" + filepath.Join(runner.packageRoot, directory)
}

func (runner runner) getBinaryPath(entry entry) string {
	return filepath.Join(runner.outputDirectory, entry.packagePath+".test")
}

func (runner runner) getCounterDirectory(entry entry) string {
	return filepath.Join(runner.outputDirectory, entry.packagePath, entry.test)
}
