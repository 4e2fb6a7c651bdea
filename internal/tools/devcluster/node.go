package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	logTailLineCount = 5
	// exitAllowance lets StartNode follow a kill(1) of the node's pid, which returns before the process
	// has exited.
	exitAllowance = 500 * time.Millisecond
)

type node struct {
	cluster       *Cluster
	id            topology.NodeID
	name          string
	url           string
	dataDirectory string
	logPath       string
	// process is the latest run, or nil before the first.
	process atomic.Pointer[process]

	// mutex serializes the operations on the node.
	mutex               sync.Mutex
	isPaused, isStopped bool
	// slowdown is nil unless the node is slow.
	slowdown *slowdown
}

func newNode(cluster *Cluster, id topology.NodeID) *node {
	entry := cluster.GetLayout().GetNode(id)
	return &node{
		cluster:       cluster,
		id:            id,
		name:          entry.Name,
		url:           "http://" + entry.ClientAddress,
		dataDirectory: filepath.Join(cluster.directory, "data", entry.Name),
		logPath:       filepath.Join(cluster.directory, "logs", entry.Name+".log"),
	}
}

func (cluster *Cluster) findNode(name string) (*node, error) {
	index := slices.IndexFunc(cluster.nodes, func(node *node) bool { return node.name == name })
	if index < 0 {
		return nil, fmt.Errorf("node=%q is not in the cluster; names run from %s to %s",
			name, cluster.nodes[0].name, cluster.nodes[len(cluster.nodes)-1].name)
	}
	return cluster.nodes[index], nil
}

func (cluster *Cluster) operateOnNode(name string, operation func(*node) error) error {
	node, err := cluster.findNode(name)
	if err != nil {
		return err
	}
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if node.isStopped {
		return fmt.Errorf("node=%s: the cluster has stopped", name)
	}
	if err := operation(node); err != nil {
		return fmt.Errorf("node=%s: %w", name, err)
	}
	return nil
}

// StartNode starts a node that is down, and returns once its process runs, ready or not.
func (cluster *Cluster) StartNode(name string) error {
	return cluster.operateOnNode(name, func(node *node) error {
		if previous := node.process.Load(); previous != nil {
			select {
			case <-previous.exited:
			case <-time.After(exitAllowance):
				return nil
			}
		}
		return node.launchProcess()
	})
}

// KillNode sends SIGKILL, and returns once the process is gone.
func (cluster *Cluster) KillNode(name string) error {
	return cluster.operateOnNode(name, func(node *node) error {
		return errors.Join(node.process.Load().killAndWait(), cluster.updateManifest())
	})
}

// PauseNode sends SIGSTOP, and returns once the process has stopped.
func (cluster *Cluster) PauseNode(name string) error {
	return cluster.operateOnNode(name, func(node *node) error {
		if !node.process.Load().isRunning() {
			return errors.New("cannot pause a node that is down")
		}
		node.isPaused = true
		return node.process.Load().pauseAndWait()
	})
}

// ResumeNode ends a pause and a slowdown. A node that is down stays down.
func (cluster *Cluster) ResumeNode(name string) error {
	return cluster.operateOnNode(name, func(node *node) error {
		node.isPaused, node.slowdown = false, nil
		return node.process.Load().sendSignal(syscall.SIGCONT)
	})
}

// WipeNode empties the data directory of a node that is down.
func (cluster *Cluster) WipeNode(name string) error {
	return cluster.operateOnNode(name, (*node).wipeData)
}

// CopyData copies a node's data directory to destination, which must not hold files yet. A running
// node is paused meanwhile, so that the copy is what a crash could have left.
func (cluster *Cluster) CopyData(name, destination string) error {
	return cluster.operateOnNode(name, func(node *node) (err error) {
		if process := node.process.Load(); process.isRunning() && !node.isPaused {
			if err := process.pauseAndWait(); err != nil {
				return err
			}
			defer func() { err = errors.Join(err, process.sendSignal(syscall.SIGCONT)) }()
		}
		return os.CopyFS(destination, os.DirFS(node.dataDirectory))
	})
}

// RestoreData replaces the data directory of a node that is down with a copy of source.
func (cluster *Cluster) RestoreData(name, source string) error {
	return cluster.operateOnNode(name, func(node *node) error {
		if _, err := os.Stat(source); err != nil {
			return err
		}
		if err := node.wipeData(); err != nil {
			return err
		}
		return os.CopyFS(node.dataDirectory, os.DirFS(source))
	})
}

func (node *node) wipeData() error {
	if node.process.Load().isRunning() {
		return errors.New("cannot replace the data of a running node; kill it first")
	}
	return errors.Join(os.RemoveAll(node.dataDirectory), os.MkdirAll(node.dataDirectory, 0o700))
}

func (node *node) launchProcess() error {
	cluster := node.cluster
	if err := os.MkdirAll(node.dataDirectory, 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(node.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(cluster.executable, "serve", "--config", cluster.file.Path, "--node", node.name,
		"--data-dir", node.dataDirectory, "--emulated-links", filepath.Join(cluster.directory, linksFileName))
	command.Env, command.Stdout, command.Stderr = cluster.environment, log, log
	started, err := startProcess(command)
	if err != nil {
		return err
	}
	node.process.Store(started)
	node.isPaused = false
	go node.reportExit(started)
	return cluster.updateManifest()
}

func (node *node) reportExit(process *process) {
	<-process.exited
	if err := node.cluster.updateManifest(); err != nil {
		node.cluster.logger.Error("cannot update the manifest", "error", err)
	}
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if !node.isStopped {
		node.cluster.logger.Warn("node exited", "node", node.name, "error", process.exitError, "log", node.logPath)
	}
}

func (node *node) stopPermanently() {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.isStopped = true
	if process := node.process.Load(); process.isRunning() {
		if err := process.stopGracefully(); err != nil {
			node.cluster.logger.Error("cannot stop node", "node", node.name, "error", err)
		}
	}
}

func (node *node) isReady(ctx context.Context, client *http.Client) bool {
	_, isOK := node.sendRequest(ctx, client, http.MethodGet, "/readyz")
	return isOK
}

func (node *node) sendRequest(ctx context.Context, client *http.Client, method, path string) (body []byte, isOK bool) {
	request, err := http.NewRequestWithContext(ctx, method, node.url+path, nil)
	if err != nil {
		return nil, false
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, false
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return body, err == nil && response.StatusCode == http.StatusOK
}

// describeLog quotes the end of the log, since the directory may be deleted before anyone reads it.
func (node *node) describeLog() string {
	content, err := os.ReadFile(node.logPath)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return fmt.Sprintf("%s ends with:\n%s", node.logPath, strings.Join(lines[max(0, len(lines)-logTailLineCount):], "\n"))
}
