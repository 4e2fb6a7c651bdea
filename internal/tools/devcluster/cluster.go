// Package devcluster runs a cluster on one machine, one process per node, and injects faults.
//
// The directory holds cluster.toml, manifest.json, the link table, the control socket, data/NODE and
// logs/NODE.log.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
	server "github.com/escrowd/escrowd/internal/server/node"
	"github.com/escrowd/escrowd/internal/server/transport/emulation"
)

const (
	readinessPollInterval = 25 * time.Millisecond
	readinessTimeout      = 2 * time.Minute
)

// Cluster supervises the nodes. Its methods are safe for concurrent use.
type Cluster struct {
	directory   string
	isTemporary bool
	executable  string
	environment []string
	logger      *slog.Logger
	file        *config.File
	links       *emulation.Table
	nodes       []*node

	lock     *os.File
	control  net.Listener
	stopOnce sync.Once

	manifestMutex       sync.Mutex
	isManifestPublished bool
}

// Start creates or resumes the cluster in options.Directory, and returns once every node is ready.
// ctx bounds only the start. The caller must call Stop.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	var err error
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	cluster := &Cluster{directory: options.Directory, isTemporary: options.IsTemporary, executable: options.Executable, logger: options.Logger}
	if cluster.lock, err = lockDirectory(options.Directory); err != nil {
		return nil, err
	}
	if err := cluster.launchNodes(ctx, options); err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

// lockDirectory locks a subdirectory, because the commands that edit the configuration lock directory itself.
func lockDirectory(directory string) (*os.File, error) {
	lockPath := filepath.Join(directory, "logs")
	if err := os.MkdirAll(lockPath, 0o755); err != nil {
		return nil, err
	}
	lock, err := os.Open(lockPath)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another dev cluster is running in %s: %w", directory, err), lock.Close())
	}
	return lock, nil
}

func (cluster *Cluster) launchNodes(ctx context.Context, options Options) (err error) {
	cluster.withdrawManifest()
	if cluster.file, cluster.links, err = prepareDirectory(options); err != nil {
		return err
	}
	for _, id := range listActiveNodes(cluster.file.Cluster) {
		cluster.nodes = append(cluster.nodes, newNode(cluster, id))
	}
	if err := cluster.checkDataExists(); err != nil {
		return err
	}
	// A runtime sized for the whole machine in every process wastes CPU on spinning threads. The
	// user's own GOMAXPROCS comes later in the list, and so wins.
	cpuCount := runtime.GOMAXPROCS(0)
	threadCount := min(cpuCount, max(2, cpuCount/len(cluster.nodes)))
	cluster.environment = append([]string{"GOMAXPROCS=" + strconv.Itoa(threadCount)}, os.Environ()...)

	for _, node := range cluster.nodes {
		// A dev directory is copied as a whole, so its nodes' files are as current as each other's.
		for _, name := range shard.ListOriginFiles() { // The origin goes first, since it alone would show a copy.
			if err := os.Remove(filepath.Join(node.dataDirectory, name)); err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
		if err := cluster.StartNode(node.name); err != nil {
			return err
		}
	}
	if err := cluster.bootstrapIfNew(ctx); err != nil {
		return err
	}
	if err := cluster.WaitUntilReady(ctx); err != nil {
		return err
	}
	if cluster.control, err = listenForFaults(cluster.directory); err != nil {
		return err
	}
	go cluster.serveFaults()
	return cluster.publishManifest()
}

// WaitUntilReady returns once GET /readyz has succeeded on every node. A node that is down is an error.
func (cluster *Cluster) WaitUntilReady(ctx context.Context) error {
	return cluster.waitForNodes(ctx, cluster.nodes, (*node).isReady)
}

func (cluster *Cluster) waitForNodes(ctx context.Context, nodes []*node, isReady func(*node, context.Context, *http.Client) bool) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	client := &http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	for _, node := range nodes {
		for !isReady(node, ctx, client) {
			// This node may be waiting for one that has exited.
			for _, other := range cluster.nodes {
				if !other.process.Load().isRunning() {
					return fmt.Errorf("node=%s has exited; %s", other.name, other.describeLog())
				}
			}
			select {
			case <-ctx.Done():
				return fmt.Errorf("node=%s is not ready: %w; %s", node.name, ctx.Err(), node.describeLog())
			case <-time.After(readinessPollInterval):
			}
		}
	}
	return nil
}

// GetLayout returns the cluster's topology.
func (cluster *Cluster) GetLayout() *topology.Cluster { return cluster.file.Cluster }

// Stop ends every node and releases the directory. The data stays.
func (cluster *Cluster) Stop() {
	cluster.stopOnce.Do(func() {
		if cluster.control != nil {
			_ = cluster.control.Close()
			_ = os.Remove(filepath.Join(cluster.directory, socketFileName))
		}
		cluster.withdrawManifest()
		var group sync.WaitGroup
		for _, node := range cluster.nodes {
			group.Go(node.stopPermanently)
		}
		group.Wait()
		if cluster.isTemporary && cluster.file != nil {
			if err := server.RemoveWatermarks(server.DefaultWatermarkDirectory, cluster.file.Cluster); err != nil {
				cluster.logger.Error("cannot remove the watermarks", "error", err)
			}
		}
		_ = cluster.lock.Close()
	})
}
