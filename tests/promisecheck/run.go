package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/tests/promisecheck/scenario"
)

type runOptions struct {
	scenario.Options
	includesAll     bool
	parallelism     int
	seedCount       int
	outputDirectory string
}

func newRunCommand() *cobra.Command {
	var options runOptions
	var names []string
	for _, entry := range scenario.Catalog {
		names = append(names, entry.Name)
	}
	command := &cobra.Command{
		Use:       "run [SCENARIO...]",
		Short:     "Run scenarios on local clusters",
		Long:      "Run scenarios on local clusters, by default the short set. The scenarios are:\n  " + strings.Join(names, "\n  "),
		ValidArgs: names,
		Args:      cobra.OnlyValidArgs,
		RunE: func(command *cobra.Command, names []string) error {
			return options.runScenarios(command.Context(), names)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Binary, "binary", "bin/escrowd", "binary to check")
	flags.StringVar(&options.OldBinary, "old-binary", "", "binary on which the upgrade scenarios begin")
	flags.BoolVar(&options.includesAll, "all", false, "run every scenario; the upgrades need --old-binary")
	flags.IntVar(&options.parallelism, "parallel", max(1, runtime.GOMAXPROCS(0)/4), "number of concurrent clusters")
	flags.IntVar(&options.seedCount, "seeds", 1, "number of consecutive seeds for each scenario")
	flags.IntVar(&options.RoundCount, "rounds", 6, "length of the random scenarios")
	flags.StringVar(&options.outputDirectory, "output-dir", os.TempDir(), "directory for the clusters, where those of failed runs remain")
	addWorkloadFlags(flags, &options.Seed, &options.OrdersPerSecond)
	addProgressFlag(flags, &options.ProgressTimeout)
	return command
}

func (options runOptions) runScenarios(ctx context.Context, names []string) error {
	selected, err := options.selectScenarios(names)
	err = errors.Join(err, requirePositive("rate", options.OrdersPerSecond), requirePositive("parallel", options.parallelism),
		requirePositive("seeds", options.seedCount), requirePositive("rounds", options.RoundCount))
	if err != nil {
		return err
	}
	var failureCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(options.parallelism)
	for seedIndex := range uint64(options.seedCount) {
		seeded := options
		seeded.Seed += seedIndex
		for _, entry := range selected {
			group.Go(func() error {
				hasPassed, err := seeded.runScenario(ctx, entry)
				if !hasPassed {
					failureCount.Add(1)
				}
				return err
			})
		}
	}
	if err := group.Wait(); err != nil || failureCount.Load() == 0 {
		return err
	}
	return fmt.Errorf("%d of %d runs failed", failureCount.Load(), len(selected)*options.seedCount)
}

func (options runOptions) selectScenarios(names []string) ([]scenario.Scenario, error) {
	var selected []scenario.Scenario
	for _, entry := range scenario.Catalog {
		isNamed := slices.Contains(names, entry.Name)
		isSelected := isNamed || options.includesAll || len(names) == 0 && entry.IsShort
		switch {
		case !isSelected:
		case !entry.IsUpgrade || options.OldBinary != "":
			selected = append(selected, entry)
		case isNamed:
			return nil, fmt.Errorf("scenario=%s needs --old-binary", entry.Name)
		default:
			fmt.Printf("SKIP %s: needs --old-binary\n", entry.Name)
		}
	}
	return selected, nil
}

func (options runOptions) runScenario(ctx context.Context, entry scenario.Scenario) (hasPassed bool, err error) {
	if ctx.Err() != nil {
		return false, ctx.Err()
	}
	directory, err := os.MkdirTemp(options.outputDirectory, "promisecheck-"+entry.Name+"-")
	if err != nil {
		return false, err
	}
	start := time.Now()
	report, stepErr := entry.Execute(ctx, directory, options.Options)
	summary := fmt.Sprintf("%s seed=%d duration=%v %v", entry.Name, options.Seed, time.Since(start).Round(time.Second), report)
	if stepErr != nil {
		summary += fmt.Sprintf("\n  failed: %v", stepErr)
	} else if len(report.Violations) == 0 {
		fmt.Println("PASS", summary)
		return true, os.RemoveAll(directory)
	}
	fmt.Printf("FAIL %s\n  record, logs and disks: %s\n", summary, directory)
	return false, nil
}
