package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

const (
	modeClient = "client"
	modeHashed = "hashed"
	modeShard  = "shard"
	modeHome   = "home"
	modeAny    = "any"

	devDirectoryName = "dev"
	// maxConcurrentPoolCalls bounds the calls that create or audit pools.
	maxConcurrentPoolCalls = 32
	// retryDelay precedes the repetition of a request that got status 503.
	retryDelay = 100 * time.Millisecond
)

// escrowdSystem is an "escrowd dev" cluster.
type escrowdSystem struct {
	options   *options
	processes *processGroup
	manifest  devcluster.Manifest
	// clients is indexed by site.
	clients      []*client.Client
	http         *http.Client
	poolNames    []string
	sessionCount int
}

func startEscrowd(ctx context.Context, options *options, processes *processGroup, limits []int64) (system, error) {
	return startDevCluster(ctx, options, processes, &workload.Cluster{SiteCount: 1, NodesPerSite: 3}, limits)
}

func deployEscrowd(ctx context.Context, options *options, processes *processGroup, file *workload.Workload) (*deployment, error) {
	escrowd, err := startDevCluster(ctx, options, processes, &file.Cluster, file.ListLimits())
	if err != nil {
		return nil, err
	}
	deployment := &deployment{system: escrowd, setCut: escrowd.setCut}
	for _, siteClient := range escrowd.clients {
		deployment.decideFuncs = append(deployment.decideFuncs, escrowd.openClientSession(siteClient))
	}
	return deployment, nil
}

func startDevCluster(ctx context.Context, options *options, processes *processGroup, layout *workload.Cluster, limits []int64) (*escrowdSystem, error) {
	processes.stopSignal = syscall.SIGTERM // "escrowd dev" then stops its nodes.
	if options.escrowdThreadCount > 0 {    // The driver's own runtime has already started.
		if err := os.Setenv("GOMAXPROCS", strconv.Itoa(options.escrowdThreadCount)); err != nil {
			return nil, err
		}
	}
	err := processes.startServer(ctx, options.basePort, "escrowd", "dev", "--temporary", "--dir", devDirectoryName,
		"--sites", strconv.Itoa(layout.SiteCount), "--nodes-per-site", strconv.Itoa(layout.NodesPerSite),
		"--replicas", strconv.Itoa(options.copyCount), "--base-port", strconv.Itoa(options.basePort))
	if err != nil {
		return nil, err
	}
	escrowd := &escrowdSystem{options: options, processes: processes, http: &http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: options.callerCount * layout.NodesPerSite, ReadBufferSize: 64 << 10, WriteBufferSize: 64 << 10,
	}}}
	if err := retryUntilSuccess(ctx, escrowd.readManifest); err != nil {
		return nil, err
	}
	for siteIndex, site := range escrowd.manifest.Sites {
		for otherIndex, other := range escrowd.manifest.Sites[:siteIndex] {
			if err := escrowd.injectFault("rtt", site.Name, other.Name, layout.GetRoundTrip(siteIndex, otherIndex).String()); err != nil {
				return nil, err
			}
		}
		siteClient, err := client.Connect(ctx, client.Config{Endpoints: []string{site.Nodes[0].URL}})
		if err != nil {
			return nil, err
		}
		escrowd.clients = append(escrowd.clients, siteClient)
		processes.cleanupFuncs = append(processes.cleanupFuncs, siteClient.Close)
	}
	for index := range limits {
		escrowd.poolNames = append(escrowd.poolNames, "p"+strconv.Itoa(index))
	}
	err = escrowd.callForEachPool(ctx, func(ctx context.Context, index int, name string) error {
		_, err := escrowd.clients[0].CreatePool(ctx, client.PoolRequest{Name: name, Limit: limits[index]})
		return err
	})
	if err != nil {
		return nil, err
	}
	// The audit waits until the first distribution of rights has arrived at every shard.
	_, err = escrowd.readRemainingUnits(ctx)
	return escrowd, err
}

func (escrowd *escrowdSystem) readManifest() (err error) {
	escrowd.manifest, err = devcluster.ReadManifest(filepath.Join(escrowd.processes.directory, devDirectoryName))
	return err
}

func (escrowd *escrowdSystem) injectFault(arguments ...string) error {
	return escrowd.processes.runCommand("escrowd", append([]string{"fault", "--dir", devDirectoryName}, arguments...)...)
}

func (escrowd *escrowdSystem) setCut(isCut bool) error {
	if !isCut {
		return escrowd.injectFault("heal")
	}
	for _, site := range escrowd.manifest.Sites[1:] {
		if err := escrowd.injectFault("cut", escrowd.manifest.Sites[peerSiteIndex].Name, site.Name); err != nil {
			return err
		}
	}
	return nil
}

func (escrowd *escrowdSystem) callForEachPool(ctx context.Context, call func(ctx context.Context, index int, name string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentPoolCalls)
	for index, name := range escrowd.poolNames {
		group.Go(func() error { return call(ctx, index, name) })
	}
	return group.Wait()
}

func (escrowd *escrowdSystem) openSession(ctx context.Context) (decideFunc, error) {
	switch mode := escrowd.options.escrowdMode; mode {
	case modeClient, modeHashed:
		if escrowd.options.batchSize > 1 {
			return escrowd.openClientBatchSession(escrowd.clients[0]), nil
		}
		return escrowd.openClientSession(escrowd.clients[0]), nil
	case modeHome:
		return escrowd.openHomeSession(ctx)
	case modeAny, modeShard:
		site := escrowd.manifest.Sites[0]
		escrowd.sessionCount++
		index, idPrefix := escrowd.sessionCount%len(site.Nodes), escrowd.clients[0].MakeID("")
		if mode == modeShard {
			idPrefix = fmt.Sprintf("@%s/%d:", site.Name, index)
		}
		return escrowd.openNodeSession(site.Nodes[index].URL, idPrefix), nil
	default:
		return nil, fmt.Errorf("escrowd-mode=%q must be one of %v", mode, []string{modeClient, modeHashed, modeShard, modeHome, modeAny})
	}
}

func (escrowd *escrowdSystem) readRemainingUnits(ctx context.Context) ([]int64, error) {
	remainingUnits := make([]int64, len(escrowd.poolNames))
	err := escrowd.callForEachPool(ctx, func(ctx context.Context, index int, name string) error {
		// An audit is exact only once the transfers of rights have ended.
		return retryUntilSuccess(ctx, func() error {
			audit, err := escrowd.clients[0].AuditPool(ctx, name)
			if err == nil && (!audit.Balanced || audit.InFlight != 0) {
				return fmt.Errorf("pool=%s has an unbalanced audit=%+v", name, audit)
			}
			remainingUnits[index] = audit.Free
			return err
		})
	})
	return remainingUnits, err
}

// readResidentBytes sums the resident set sizes of the first site's nodes.
func (escrowd *escrowdSystem) readResidentBytes() (total int, err error) {
	for _, node := range escrowd.manifest.Sites[0].Nodes {
		process, err := procfs.NewProc(node.PID)
		if err != nil {
			return 0, err
		}
		stat, err := process.Stat()
		if err != nil {
			return 0, err
		}
		total += stat.ResidentMemory()
	}
	return total, nil
}

// restartNodes kills the first site's nodes, starts them at startTime and waits until all are ready.
func (escrowd *escrowdSystem) restartNodes(ctx context.Context) (startTime time.Time, err error) {
	var names []string
	nodes := escrowd.manifest.Sites[0].Nodes
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	if err := escrowd.injectFault(append([]string{"kill"}, names...)...); err != nil {
		return startTime, err
	}
	escrowd.http.CloseIdleConnections()
	startTime = time.Now()
	if err := escrowd.injectFault(append([]string{"start"}, names...)...); err != nil {
		return startTime, err
	}
	for _, node := range nodes {
		err := retryUntilSuccess(ctx, func() error { return escrowd.exchangeJSON(ctx, http.MethodGet, node.URL+"/readyz", nil, nil) })
		if err != nil {
			return startTime, err
		}
	}
	return startTime, escrowd.readManifest()
}
