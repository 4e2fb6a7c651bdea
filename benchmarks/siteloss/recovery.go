package main

import (
	"context"
	"encoding/json"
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
	outcomeCounts = flag.String("outcomes", "130000", "recovery: for each loss, the grants that the site's off-site copies then have, separated by commas")
	lostCount     = flag.Int("lost", 20_000, "recovery: grants that only the shop's records have")
)

func (bed *testbed) makeOrder(index int) client.GrantRequest {
	poolIndex := index
	if index >= *poolCount {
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

type timedStep struct {
	name string
	run  func() error
}

func runTimedSteps(title string, steps ...timedStep) error {
	fmt.Print(title)
	defer fmt.Println()
	for _, step := range steps {
		startedAt := time.Now()
		if err := step.run(); err != nil {
			return fmt.Errorf("step=%s: %w", step.name, err)
		}
		fmt.Printf(" %s_s=%.1f", step.name, time.Since(startedAt).Seconds())
	}
	return nil
}

// measureRecovery destroys one site repeatedly, because creating the pools takes far longer than a recovery.
func (bed *testbed) measureRecovery(ctx context.Context) error {
	var counts []int
	if err := json.Unmarshal([]byte("["+*outcomeCounts+"]"), &counts); err != nil {
		return fmt.Errorf("-outcomes=%q: %w", *outcomeCounts, err)
	}
	err := runTimedSteps(fmt.Sprint("pools=", *poolCount),
		timedStep{"create", func() error { return bed.createPools(ctx, getPoolLimit) }}, timedStep{"raise", func() error { return bed.sendRaises(ctx) }})
	ordersPath, soldCount := filepath.Join(bed.directory, "orders.jsonl"), 0
	for index := 0; index < len(counts) && err == nil; index++ {
		outcomeCount := max(counts[index], soldCount+largePoolCount) // Each large pool then has rights in the site.
		err = runTimedSteps(fmt.Sprintf("outcomes=%d lost=%d", outcomeCount, *lostCount),
			timedStep{"sell", func() error { return bed.sendOrders(ctx, soldCount, outcomeCount-soldCount) }},
			timedStep{"copy", func() error { _, err := bed.waitForCopies(ctx, 0); return err }},
			timedStep{"destroy", func() error { return bed.destroySite(ctx, outcomeCount, ordersPath) }},
			timedStep{"recover", func() error { return bed.runCommand(ctx, "recover", "--site", bed.clients[0].GetSite()) }},
			timedStep{"settle", func() error { return bed.runCommand(ctx, "settle", "--orders", ordersPath) }},
			timedStep{"audit", func() error { return bed.auditPools(ctx, int64(outcomeCount+*lostCount)) }})
		soldCount = outcomeCount + *lostCount
	}
	return err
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

// destroySite sells behind a cut, saves those orders, and restarts the site's nodes on empty disks.
func (bed *testbed) destroySite(ctx context.Context, outcomeCount int, ordersPath string) error {
	var lines []byte
	for index := range *lostCount {
		order := bed.makeOrder(outcomeCount + index)
		lines = fmt.Appendf(lines, `{"id":%q,"pool":%q,"quantity":1,"outcome":"granted","state":"confirmed","remaining":1,"version":1,"request":{"pool":%[2]q,"quantity":1}}`+"\n",
			order.ID, order.Pool)
	}
	err := errors.Join(os.WriteFile(ordersPath, lines, 0o600), bed.cutOffSite(0), bed.sendOrders(ctx, outcomeCount, *lostCount))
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

func (bed *testbed) auditPools(ctx context.Context, expected int64) error {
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
	if allocated != expected || len(list.Audits) != *poolCount {
		return fmt.Errorf("pools=%d have allocated=%d, expected %d and %d", len(list.Audits), allocated, *poolCount, expected)
	}
	return nil
}
