package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
)

const (
	poolCount = 400
	// connectionsPerWorker fits a limit of 20,000 open files.
	connectionsPerWorker = 12000
	workerStartDelay     = 1500 * time.Millisecond
	setupTimeout         = time.Minute
	faultyNodeIndex      = 1
)

// site is the processes under test. Each has one core, and a proxy follows the nodes.
type site struct {
	options
	directory string
	addresses []string
	access    access
	processes []*exec.Cmd
	client    *client.Client
}

func formatPoolName(index int) string { return "pool-" + strconv.Itoa(index) }

func (site *site) getPath(name string) string { return filepath.Join(site.directory, name) }

func (site *site) start(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if site.directory, err = os.MkdirTemp("", "escrowd-surge-"); err != nil {
		return err
	}
	url, accessFlags, err := site.writeConfig(ctx)
	if err != nil {
		return err
	}
	site.processes = make([]*exec.Cmd, site.nodeCount)
	for index := range site.nodeCount {
		if err := site.startNode(index); err != nil {
			return err
		}
	}
	if err := site.runCommand(ctx, append([]string{"cluster", "bootstrap", "--config", site.getPath("cluster.toml"), "--url", url}, accessFlags...)...); err != nil {
		return err
	}
	if site.entrance == "proxy" {
		site.processes, site.addresses = append(site.processes, nil), []string{fmt.Sprint("127.0.0.1:", site.basePort+2)}
		if err := site.startProcess(site.nodeCount, "proxy", "--url", url, "--listen", site.addresses[0]); err != nil {
			return err
		}
	}
	config := client.Config{Endpoints: []string{url}}
	if config.TLS, config.Token, err = site.access.loadCredentials(); err != nil {
		return err
	}
	if site.client, err = client.Connect(ctx, config); err != nil {
		return err
	}
	for index := 0; index < poolCount && err == nil; index++ {
		_, err = site.client.CreatePool(ctx, client.PoolRequest{Name: formatPoolName(index), Limit: 1e9})
	}
	return err
}

func (site *site) writeConfig(ctx context.Context) (url string, accessFlags []string, err error) {
	var hosts []string
	text := fmt.Appendf(nil, "version = 1\ncluster_id = \"surge\"\nreplicas = 3\n[[sites]]\nname = \"fra\"\nshards = %d\n", site.nodeCount)
	for index := range site.nodeCount {
		host := fmt.Sprint("127.0.0.", index+1)
		hosts, site.addresses = append(hosts, host), append(site.addresses, fmt.Sprint(host, ":", site.basePort))
		text = fmt.Appendf(text, "[[sites.nodes]]\nname = \"fra-%d\"\nhost = %q\nclient_address = %q\npeer_address = \"%s:%d\"\n", index, host, site.addresses[index], host, site.basePort+1)
	}
	if site.entrance != "tls" {
		return "http://" + site.addresses[0], nil, os.WriteFile(site.getPath("cluster.toml"), text, 0o600)
	}
	site.access = access{CAFile: site.getPath("credentials/ca.pem"), TokenFile: site.getPath("private/admin.token")}
	return "https://" + site.addresses[0], []string{"--ca-file", site.access.CAFile, "--token-file", site.access.TokenFile},
		site.runCommand(ctx, "init", "--dir", site.directory, "--base-port", strconv.Itoa(site.basePort), "fra="+strings.Join(hosts, ","))
}

func (site *site) runCommand(ctx context.Context, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, site.executable, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("run %s with arguments=%q: %w: %s", site.executable, arguments, err, output)
	}
	return nil
}

func (site *site) startNode(index int) error {
	name := fmt.Sprint("fra-", index)
	return site.startProcess(index, "serve", "--config", site.getPath("cluster.toml"), "--node", name, "--data-dir", site.getPath(name), "--watermark-dir", site.directory)
}

func (site *site) startProcess(index int, arguments ...string) error {
	log, err := os.OpenFile(site.getPath(fmt.Sprint(index, ".log")), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	process := exec.Command("taskset", append([]string{"-c", strconv.Itoa(site.firstCore + index), site.executable}, arguments...)...)
	process.Stderr = log
	if err = process.Start(); err == nil {
		site.processes[index] = process
	}
	return err
}

func (site *site) killProcess(index int) {
	if process := site.processes[index]; process != nil {
		_, _ = process.Process.Kill(), process.Wait() // Wait reports the signal.
		site.processes[index] = nil
	}
}

func (site *site) stopAndDelete() error {
	if site.client != nil {
		site.client.Close()
	}
	for index := range site.processes {
		site.killProcess(index)
	}
	return os.RemoveAll(site.directory)
}

func (site *site) injectFault(loadStartAt time.Time) error {
	time.Sleep(time.Until(loadStartAt.Add(eventStart)))
	if site.fault == "kill" {
		site.killProcess(faultyNodeIndex)
		time.Sleep(time.Until(loadStartAt.Add(site.eventEnd)))
		return site.startNode(faultyNodeIndex)
	}
	process := site.processes[faultyNodeIndex].Process
	err := process.Signal(syscall.SIGSTOP)
	time.Sleep(time.Until(loadStartAt.Add(site.eventEnd)))
	return errors.Join(err, process.Signal(syscall.SIGCONT))
}

// makePlan returns the plan of a closed loop.
func (site *site) makePlan(duration time.Duration) plan {
	return plan{
		Addresses: site.addresses, Access: site.access, StartAt: time.Now().Add(workerStartDelay), Duration: duration, EventEnd: site.eventEnd, TryTimeout: site.tryTimeout,
		InitialConnectionCount: callersPerNode * site.nodeCount / len(site.addresses), MaxConnectionCount: site.connectionCount, IsCheckout: site.isCheckout,
	}
}

// runLoad divides the plan between processes that share the remaining cores.
func (site *site) runLoad(ctx context.Context, plan plan) (*result, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	results := make([]result, 1+(plan.MaxConnectionCount*len(plan.Addresses)-1)/connectionsPerWorker)
	workers, ctx := errgroup.WithContext(ctx)
	for index := range results {
		workers.Go(func() error {
			encoded, err := json.Marshal(plan.getPart(index, len(results)), durationOptions)
			if err != nil {
				return err
			}
			worker := exec.CommandContext(ctx, "taskset", "-c", fmt.Sprint(site.firstCore+len(site.processes), "-", site.firstCore+runtime.NumCPU()-1), executable, "-worker", string(encoded))
			worker.Env = append(os.Environ(), "GOGC=400", fmt.Sprint("GOMAXPROCS=", min(8, 1+(runtime.NumCPU()-len(site.processes))/len(results))))
			worker.Stderr = os.Stderr
			output, err := worker.Output()
			if err != nil {
				return fmt.Errorf("worker index=%d: %w", index, err)
			}
			return json.Unmarshal(output, &results[index], durationOptions)
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	total := newResult(plan)
	for index := range results {
		total.addResult(&results[index])
	}
	return total, nil
}

// checkAudits requires that the pools have allocated the granted units, and at most the undecided ones beyond them.
func (site *site) checkAudits(ctx context.Context, grantedCount, undecidedCount int64) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	var allocatedCount int64
	for index := 0; index < poolCount; {
		audit, err := site.client.AuditPool(ctx, formatPoolName(index))
		if err != nil || audit.Complete && !audit.Balanced {
			return errors.Join(fmt.Errorf("pool=%s has no balanced audit", formatPoolName(index)), err)
		}
		if audit.Complete {
			allocatedCount += audit.Allocated
			index++
		}
	}
	if allocatedCount < grantedCount || allocatedCount > grantedCount+undecidedCount {
		return fmt.Errorf("allocated=%d, expected granted=%d plus at most undecided=%d", allocatedCount, grantedCount, undecidedCount)
	}
	fmt.Printf("audits passed: %d units granted, and %d allocated to callers that had left\n", grantedCount, allocatedCount-grantedCount)
	return nil
}
