// Command check verifies that every failpoint fails its test and that every rare path is reached by
// its test. It must run in the module's root directory. See docs/testing.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
)

func main() {
	seedCount := flag.Int("seeds", 1000, "number of simulator seeds")
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "Usage: go run ./tests/failpointcheck [-seeds COUNT] [NAME...]")
		flag.PrintDefaults()
	}
	flag.Parse()
	if err := runChecks(*seedCount, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runChecks(seedCount int, names []string) error {
	if seedCount < 1 {
		return fmt.Errorf("seeds=%d must be at least 1", seedCount)
	}
	all := catalog{failpoints, rarePaths}
	selected, err := all.selectEntries(names)
	if err != nil {
		return err
	}
	source, err := indexSource(os.DirFS("."))
	if err != nil {
		return err
	}
	if err := all.compareWithSource(source); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	outputDirectory, err := os.MkdirTemp("", "escrowd-failpoints-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(outputDirectory)
	runner := runner{packageRoot: "internal", outputDirectory: outputDirectory, seedCount: seedCount, report: os.Stdout}
	return errors.Join(runner.checkReleaseBuild(ctx, "./cmd/escrowd", source), runner.checkCatalog(ctx, selected))
}

// selectEntries returns the entries with these names, or all entries if names is empty.
func (all catalog) selectEntries(names []string) (catalog, error) {
	if len(names) == 0 {
		return all, nil
	}
	for _, name := range names {
		if !hasName(all.listEntries(), name) {
			return catalog{}, fmt.Errorf("name=%q is not in %s", name, catalogPath)
		}
	}
	isExcluded := func(entry entry) bool { return !slices.Contains(names, entry.name) }
	return catalog{
		slices.DeleteFunc(slices.Clone(all.failpoints), isExcluded), slices.DeleteFunc(slices.Clone(all.rarePaths), isExcluded),
	}, nil
}
