package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/tests/promisecheck/check"
	"github.com/escrowd/escrowd/tests/promisecheck/goclient"
	"github.com/escrowd/escrowd/tests/promisecheck/record"
	"github.com/escrowd/escrowd/tests/promisecheck/traffic"
)

// remoteOptions configures the commands for a cluster whose processes and faults are controlled elsewhere.
type remoteOptions struct {
	urls                          []string
	caFile, tokenFile, outputFile string
	timeout                       time.Duration
}

func (options *remoteOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&options.urls, "url", nil, "URLs of the nodes to call, which must be running at the start")
	flags.StringVar(&options.caFile, "ca-file", "", "the cluster's CA certificate")
	flags.StringVar(&options.tokenFile, "token-file", "", "file that holds an admin token")
	flags.StringVar(&options.outputFile, "output", "", "record file to write")
	flags.DurationVar(&options.timeout, "timeout", 30*time.Second, "longest wait for a request before and after the load")
	_ = command.MarkFlagRequired("url")
	_ = command.MarkFlagRequired("output")
}

// recordTraffic connects to the nodes, calls sendTraffic, and writes the record even if that fails.
func (options *remoteOptions) recordTraffic(ctx context.Context, sendTraffic func(*traffic.Client) error) error {
	if len(options.urls) == 0 {
		return errors.New("--url must not be empty")
	}
	credentials, err := traffic.ReadCredentials(options.caFile, options.tokenFile)
	if err != nil {
		return err
	}
	statusDriver := traffic.NewHTTPDriver(credentials)
	defer statusDriver.Close()
	var endpoints []traffic.Endpoint
	for _, url := range options.urls {
		status, err := statusDriver.GetNodeStatus(ctx, url)
		if err != nil {
			return err
		}
		for _, node := range status.Nodes {
			if node.Name == status.Node {
				endpoints = append(endpoints, traffic.Endpoint{Name: node.Name, Site: node.Site, URL: url})
			}
		}
	}
	goDriver, err := goclient.Connect(ctx, endpoints, credentials)
	if err != nil {
		return err
	}
	var recorder record.Recorder
	client := traffic.NewClient(&recorder, endpoints, credentials, goDriver, traffic.NewStreamDriver(credentials))
	err = sendTraffic(client)
	client.Close()
	return errors.Join(err, recorder.GetRecord().WriteFile(options.outputFile))
}

func newLoadCommand() *cobra.Command {
	var options remoteOptions
	var workload traffic.Workload
	var duration time.Duration
	command := &cobra.Command{Use: "load", Short: "Send orders to running nodes, and write a record", Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := requirePositive("rate", workload.OrdersPerSecond); err != nil {
			return err
		}
		workload.Timeout = options.timeout
		return options.recordTraffic(command.Context(), func(client *traffic.Client) error {
			load, err := client.StartLoad(command.Context(), workload)
			if err != nil {
				return err
			}
			defer load.Stop()
			return traffic.Sleep(command.Context(), duration)
		})
	}
	options.addFlags(command)
	addWorkloadFlags(command.Flags(), &workload.Seed, &workload.OrdersPerSecond)
	command.Flags().DurationVar(&duration, "duration", time.Minute, "how long to start orders")
	command.Flags().StringVar(&workload.PoolPrefix, "pool-prefix", "promisecheck", "prefix of the pool names, equal for all clients of one check")
	return command
}

func newReadBackCommand() *cobra.Command {
	var options remoteOptions
	command := &cobra.Command{
		Use:   "read-back RECORD...",
		Short: "After all loads and faults, read and replay everything in the records, and write another record",
		Args:  cobra.MinimumNArgs(1),
	}
	command.RunE = func(command *cobra.Command, paths []string) error {
		merged, err := record.ReadFiles(paths...)
		if err != nil {
			return err
		}
		return options.recordTraffic(command.Context(), func(client *traffic.Client) error {
			return client.ReadBack(command.Context(), merged.Calls, options.timeout)
		})
	}
	options.addFlags(command)
	return command
}

func newCheckCommand() *cobra.Command {
	options := check.Options{HasVersions: true}
	command := &cobra.Command{Use: "check RECORD...", Short: "Merge records, and check them against the promises", Args: cobra.MinimumNArgs(1)}
	command.RunE = func(_ *cobra.Command, paths []string) error {
		if options.ClockTolerance < 0 {
			return fmt.Errorf("--clock-tolerance=%v must not be negative", options.ClockTolerance)
		}
		merged, err := record.ReadFiles(paths...)
		if err != nil {
			return err
		}
		report := check.VerifyRecord(merged, options)
		fmt.Printf("clock_tolerance=%v %v\n", options.ClockTolerance, report)
		if len(report.Violations) > 0 {
			return fmt.Errorf("violated_promise_count=%d", len(report.Violations))
		}
		return nil
	}
	addProgressFlag(command.Flags(), &options.ProgressTimeout)
	command.Flags().DurationVar(&options.ClockTolerance, "clock-tolerance", 0, "largest difference between the clocks of any two clients or nodes")
	return command
}
