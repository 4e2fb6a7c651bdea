package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/config"
)

const (
	// The first largePoolCount pools take all sales beyond one for each pool.
	largePoolCount = 400
	sectionLimit   = 200
	ampleLimit     = 1_000_000_000
	// raiseCount makes almost every origin scan its record log for the settlement.
	raiseCount = 1000
)

var (
	outcomeCount = flag.Int("outcomes", 130_000, "recovery: grants that the site's off-site copies have")
	lostCount    = flag.Int("lost", 20_000, "recovery: grants that only the shop's records have")
)

func (bed *testbed) makeOrder(index int) client.GrantRequest {
	poolIndex := index
	if index >= min(*poolCount, *outcomeCount) {
		poolIndex %= largePoolCount
	}
	return client.GrantRequest{ID: bed.clients[0].MakeID(fmt.Sprint("order-", index)), Pool: formatPoolName(poolIndex), Quantity: 1}
}

func (bed *testbed) sendOrders(ctx context.Context, firstIndex, count int) error {
	return runClosedLoop(count, 4000, func(index int) error {
		_, err := bed.clients[0].Grant(ctx, bed.makeOrder(firstIndex+index))
		return err
	})
}

func (bed *testbed) measureRecovery(ctx context.Context) error {
	callsPath := filepath.Join(bed.directory, "calls.jsonl")
	fmt.Printf("pools=%d outcomes=%d lost=%d", *poolCount, *outcomeCount, *lostCount)
	defer fmt.Println()
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"create", func() error { return bed.createPools(ctx, getPoolLimit) }},
		{"raise", func() error { return bed.sendRaises(ctx) }},
		{"sell", func() error { return bed.sendOrders(ctx, 0, *outcomeCount) }},
		{"copy", func() error { _, err := bed.waitForCopies(ctx, 0); return err }},
		{"destroy", func() error { return bed.destroySite(ctx, callsPath) }},
		{"recover", func() error { return bed.runCommand(ctx, "recover", "--site", bed.clients[0].GetSite()) }},
		{"settle", func() error { return bed.runCommand(ctx, "settle", "--calls", callsPath) }},
		{"audit", func() error { return bed.auditPools(ctx) }},
	} {
		startedAt := time.Now()
		if err := step.run(); err != nil {
			return fmt.Errorf("step=%s: %w", step.name, err)
		}
		fmt.Printf(" %s_s=%.1f", step.name, time.Since(startedAt).Seconds())
	}
	return nil
}

func getPoolLimit(index int) int64 {
	if index < largePoolCount {
		return ampleLimit
	}
	return sectionLimit
}

func (bed *testbed) sendRaises(ctx context.Context) error {
	return runClosedLoop(raiseCount, 100, func(index int) error {
		_, err := bed.clients[0].AdjustPool(ctx, client.Adjustment{ID: bed.clients[0].MakeID(fmt.Sprint("raise-", index)), Pool: formatPoolName(index), Delta: 1})
		return err
	})
}

// destroySite sells behind a cut, saves those calls, and restarts the site's nodes on empty disks.
func (bed *testbed) destroySite(ctx context.Context, callsPath string) error {
	var lines []byte
	for index := range *lostCount {
		order := bed.makeOrder(*outcomeCount + index)
		lines = fmt.Appendf(lines, `{"op":"grant","id":%q,"pool":%q,"quantity":1}`+"\n", order.ID, order.Pool)
	}
	err := errors.Join(os.WriteFile(callsPath, lines, 0o600), bed.cutOffSite(0), bed.sendOrders(ctx, *outcomeCount, *lostCount))
	for _, apply := range []func(string) error{bed.KillNode, bed.WipeNode, bed.StartNode} {
		for _, node := range bed.GetLayout().Sites[0].Nodes {
			err = errors.Join(err, apply(node.Name))
		}
	}
	bed.HealAllLinks()
	return err
}

func (bed *testbed) runCommand(ctx context.Context, arguments ...string) error {
	arguments = append([]string{"cluster"}, append(arguments, "--config", filepath.Join(bed.directory, config.FileName))...)
	if _, err := exec.CommandContext(ctx, *binary, arguments...).Output(); err != nil {
		if exitErr, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
			return fmt.Errorf("%w: %s", err, exitErr.Stderr)
		}
		return err
	}
	return nil
}

func (bed *testbed) auditPools(ctx context.Context) error {
	list, err := bed.clients[1].AuditPools(ctx, "")
	if err != nil {
		return err
	}
	var allocated int64
	for _, audit := range list.Audits {
		if allocated += audit.Allocated; !audit.Balanced || audit.Quarantined != 0 {
			return fmt.Errorf("audit=%+v, expected a balanced pool without a quarantine", audit)
		}
	}
	if expected := int64(*outcomeCount + *lostCount); allocated != expected || len(list.Audits) != *poolCount {
		return fmt.Errorf("pools=%d have allocated=%d, expected %d and %d", len(list.Audits), allocated, *poolCount, expected)
	}
	return nil
}
