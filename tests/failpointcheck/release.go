package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// allocationPattern matches the compiler's report of a heap allocation, and captures its "path:line".
var allocationPattern = regexp.MustCompile(`(?m)^(?:\./)?([^/\s]\S*\.go:\d+):\d+: (?:moved to heap: .*|.* escapes to heap)$`)

// checkReleaseBuild returns an error if a failpoint adds its name or a heap allocation to the untagged
// build of a command. Escape analysis sees a failpoint's branch before the compiler removes it.
func (runner runner) checkReleaseBuild(ctx context.Context, commandDirectory string, source *sourceIndex) error {
	overlayPath, err := runner.writeOverlay(source)
	if err != nil {
		return err
	}
	executableWithoutFailpoints, diagnosticsWithoutFailpoints, err := runner.buildCommand(ctx, "-overlay", overlayPath, commandDirectory)
	if err != nil {
		return err
	}
	executable, diagnostics, err := runner.buildCommand(ctx, commandDirectory)
	if err != nil {
		return err
	}
	var errs []error
	for _, call := range source.calls {
		// The embedded manual names some failpoints.
		if name := []byte(call.name); call.function == failpointFunction && bytes.Count(executable, name) > bytes.Count(executableWithoutFailpoints, name) {
			errs = append(errs, fmt.Errorf("the release build of command=%s contains failpoint=%s", commandDirectory, call.name))
		}
	}
	for _, match := range allocationPattern.FindAllStringSubmatch(diagnostics, -1) {
		if diagnostic, line := match[0], match[1]; !source.isFailpointOnly[line] && !strings.Contains(diagnosticsWithoutFailpoints, diagnostic) {
			errs = append(errs, fmt.Errorf("%s in the release build, because of a failpoint", diagnostic))
		}
	}
	return errors.Join(errs...)
}

func (runner runner) buildCommand(ctx context.Context, arguments ...string) (executable []byte, diagnostics string, err error) {
	path := filepath.Join(runner.outputDirectory, "release")
	if diagnostics, err = runGo(ctx, append([]string{"build", "-gcflags=./...=-m", "-o", path}, arguments...)...); err != nil {
		return nil, "", err
	}
	executable, err = os.ReadFile(path)
	return executable, diagnostics, err
}

// writeOverlay returns a build overlay that replaces each failpoint by the constant false, and keeps all positions.
func (runner runner) writeOverlay(source *sourceIndex) (overlayPath string, err error) {
	texts := map[string][]byte{}
	for _, call := range source.calls {
		if call.function != failpointFunction {
			continue
		}
		path := call.start.Filename
		if texts[path] == nil {
			text, err := os.ReadFile(path)
			if err != nil {
				return "", err
			}
			texts[path] = append(text, "\nvar _ = "+failpointFunction...) // Keeps the import in use.
		}
		copy(texts[path][call.start.Offset:], fmt.Sprintf("%-*s", call.end.Offset-call.start.Offset, "false"))
	}
	replacements := map[string]string{}
	for path, text := range texts {
		replacement := filepath.Join(runner.outputDirectory, fmt.Sprintf("overlay-%d.go", len(replacements)))
		if err := os.WriteFile(replacement, text, 0o600); err != nil {
			return "", err
		}
		replacements[path] = replacement
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath = filepath.Join(runner.outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
