package loadgen

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/escrowd/escrowd/internal/tools/devcluster"
	"github.com/escrowd/escrowd/internal/tools/history"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

// proxyDriver sends each try as one plain HTTP request to one of many escrowd proxy processes.
type proxyDriver struct {
	// proxies is indexed by site, and is empty for a site without attempts.
	proxies [][]*proxyProcess
}

type proxyProcess struct {
	// http has the proxy as the only node of every site.
	http *httpDriver
	// cpuTime receives the process's total once it has exited.
	cpuTime chan time.Duration
}

// newProxyDriver starts processes of this executable, which the end of ctx kills.
func newProxyDriver(ctx context.Context, config Config, siteRates []float64) (*proxyDriver, error) {
	local, budget := *config.Target, newDescriptorBudget()
	local.TLS = nil
	proxies, err := startPerSite(siteRates, config.ClientCount, func(siteIndex int) (*proxyProcess, error) {
		process := &proxyProcess{cpuTime: make(chan time.Duration, 1)}
		address, err := process.startProcess(ctx, config.Target, siteIndex)
		if err != nil {
			return nil, err
		}
		pools := [][]*connectionPool{{{target: &local, address: address, budget: budget}}}
		process.http = &httpDriver{target: &local, pools: pools}
		process.http.openConnections(ctx, []float64{siteRates[siteIndex] / float64(config.ClientCount)}, preopenedWait)
		process.http.pools = slices.Repeat(pools, len(siteRates))
		return process, process.openStreams(ctx, config, siteIndex)
	})
	return &proxyDriver{proxies}, err
}

// startProcess returns the address in the proxy's log.
func (process *proxyProcess) startProcess(ctx context.Context, target *Target, siteIndex int) (address string, err error) {
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	command := exec.CommandContext(ctx, executable, "proxy", "--listen=127.0.0.1:0", "--url="+strings.Join(target.listURLs(siteIndex), ","), "--ca-file="+target.CAFile)
	logReader, logWriter := io.Pipe()
	command.Stderr, command.SysProcAttr = logWriter, devcluster.GetProcessAttributes()
	if err := command.Start(); err != nil {
		return "", err
	}
	go func() {
		logWriter.CloseWithError(command.Wait())
		process.cpuTime <- command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	}()
	lastLine := ""
	for lines := bufio.NewScanner(logReader); lines.Scan(); lastLine = lines.Text() {
		var entry struct {
			Address string `json:"address"`
		}
		if json.Unmarshal(lines.Bytes(), &entry) == nil && entry.Address != "" {
			go printWarnings(lines)
			return entry.Address, nil
		}
	}
	return "", fmt.Errorf("escrowd proxy exited with output=%q", lastLine)
}

func printWarnings(lines *bufio.Scanner) {
	for lines.Scan() {
		if line := lines.Text(); !strings.Contains(line, `"level":"INFO"`) {
			fmt.Fprintln(os.Stderr, line)
		}
	}
}

// openStreams makes the proxy connect before the run.
func (process *proxyProcess) openStreams(ctx context.Context, config Config, siteIndex int) error {
	site := &config.Target.Cluster.Sites[siteIndex]
	if _, reason := process.http.obtainID(ctx, try{attempt: &workload.Attempt{}}); reason != "" {
		return fmt.Errorf("connect a proxy to site=%s: POST /v1/ids failed with reason=%s", site.Name, reason)
	}
	readUnusedIDs(site, config.IDKind, func(id string) {
		process.http.send(ctx, try{attempt: &workload.Attempt{}, id: id}, &history.Call{Operation: history.OperationRead})
	})
	return nil
}

func (driver *proxyDriver) obtainID(ctx context.Context, try try) (id, reason string) {
	return selectClient(driver.proxies, try.attempt).http.obtainID(ctx, try)
}

func (driver *proxyDriver) send(ctx context.Context, try try, call *history.Call) (reason string) {
	return selectClient(driver.proxies, try.attempt).http.send(ctx, try, call)
}

// waitForExits returns the CPU time of all the proxies, including their start.
func (driver *proxyDriver) waitForExits() (cpuTime time.Duration) {
	for _, process := range slices.Concat(driver.proxies...) {
		cpuTime += <-process.cpuTime
	}
	return cpuTime
}
