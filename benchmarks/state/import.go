package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/escrowd/escrowd/client"
)

// siteRoundTripMillis are those of workloads/onsale-15.json.
var siteRoundTripMillis = [][]time.Duration{{0, 30, 80, 110, 150}, {30, 0, 70, 100, 140}, {80, 70, 0, 60, 120}, {110, 100, 60, 0, 90}, {150, 140, 120, 90, 0}}

func (site *site) measureImport(ctx context.Context) error {
	content := []byte("name,limit\n")
	for index := range site.poolCount {
		content = fmt.Appendf(content, "%s,%d\n", formatPoolName(index), poolLimit)
	}
	path := filepath.Join(site.options.cluster.Directory, "pools.csv")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		return err
	}
	startedAt := time.Now()
	output, err := exec.CommandContext(ctx, site.options.cluster.Executable, "pool", "import", path, "--url", site.getNode(0).URL).CombinedOutput()
	if err != nil {
		return fmt.Errorf("escrowd pool import: %w\n%s", err, output)
	}
	seconds := time.Since(startedAt).Seconds()
	fmt.Printf("imported %d pools in %.1f s, %.0f/s\n", site.poolCount, seconds, float64(site.poolCount)/seconds)
	if err := sleepFor(ctx, time.Second); err != nil { // A list can be that old.
		return err
	}
	list, err := site.client.FindPools(ctx, client.PoolFilter{})
	if err == nil && len(list.Pools) != site.poolCount {
		return fmt.Errorf("the list has poolCount=%d and complete=%t, expected %d", len(list.Pools), list.Complete, site.poolCount)
	}
	return err
}
