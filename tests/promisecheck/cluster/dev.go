package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"time"
)

const startTimeout = time.Minute

var watermarkPathPattern = regexp.MustCompile(`/dev/shm/escrowd\S+`)

// DevSites is the layout of a Dev cluster.
var DevSites = []Site{{Name: "fra", ShardCount: 3}, {Name: "iad", ShardCount: 3}, {Name: "sfo", ShardCount: 3}}

// Dev is an unsecured cluster under "escrowd dev". Only this kind has links that can be cut.
type Dev struct {
	ctx               context.Context
	binary, directory string
	ports             portBlock
	supervisor        *process
	nodes             []Node
	isKilled          map[string]bool
	watermarkPaths    []string
}

type manifestNode struct {
	Node
	PID       int  `json:"pid"`
	IsRunning bool `json:"running"`
}

// StartDev starts three sites of three nodes, with brokerCount brokers each, and waits until they are ready.
func StartDev(ctx context.Context, binary, directory string, brokerCount int) (*Dev, error) {
	ports, err := reservePorts()
	if err != nil {
		return nil, err
	}
	dev := &Dev{ctx: ctx, binary: binary, directory: directory, ports: ports, isKilled: map[string]bool{}}
	dev.supervisor, err = startProcess(directory+".log", binary,
		"dev", "--dir", directory, "--sites", "3", "--brokers", fmt.Sprint(brokerCount), "--rtt", "40ms", "--base-port", ports.basePort)
	if err != nil {
		return nil, errors.Join(err, ports.lock.Close())
	}
	nodes, err := dev.waitForManifest()
	if err != nil {
		return nil, errors.Join(err, dev.Close())
	}
	for _, node := range nodes {
		dev.nodes = append(dev.nodes, node.Node)
		// A watermark outlives its cluster, and only the node's mappings tell it from those of other clusters.
		mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", node.PID))
		dev.watermarkPaths = append(dev.watermarkPaths, watermarkPathPattern.FindAllString(string(mappings), -1)...)
	}
	return dev, nil
}

func (dev *Dev) waitForManifest() ([]manifestNode, error) {
	ctx, cancel := context.WithTimeout(dev.ctx, startTimeout)
	defer cancel()
	for {
		nodes, err := dev.readManifest()
		if !errors.Is(err, os.ErrNotExist) {
			return nodes, err
		}
		select {
		case <-time.After(50 * time.Millisecond):
		case <-dev.supervisor.exited:
			return nil, err
		case <-ctx.Done():
			return nil, errors.Join(err, ctx.Err())
		}
	}
}

func (dev *Dev) readManifest() ([]manifestNode, error) {
	content, err := os.ReadFile(filepath.Join(dev.directory, "manifest.json"))
	if err != nil {
		return nil, err
	}
	var manifest struct {
		Sites []struct {
			Name  string
			Nodes []manifestNode
		}
	}
	err = json.Unmarshal(content, &manifest)
	var nodes []manifestNode
	for _, site := range manifest.Sites {
		for _, node := range site.Nodes {
			node.Site = site.Name
			nodes = append(nodes, node)
		}
	}
	return nodes, err
}

// InjectFault runs "escrowd fault" with the arguments.
func (dev *Dev) InjectFault(arguments ...string) error {
	_, err := runCommand(dev.ctx, dev.binary, append([]string{"fault", "--dir", dev.directory}, arguments...)...)
	return err
}

// RunConfigCommand implements Cluster.
func (dev *Dev) RunConfigCommand(ctx context.Context, arguments ...string) (string, error) {
	return runCommand(ctx, dev.binary, append(arguments, "--config", filepath.Join(dev.directory, "cluster.toml"))...)
}

// ListNodes implements Cluster.
func (dev *Dev) ListNodes() []Node { return dev.nodes }

// StartNode implements Cluster.
func (dev *Dev) StartNode(node Node) error {
	delete(dev.isKilled, node.Name)
	return dev.InjectFault("start", node.Name)
}

// KillNode implements Cluster.
func (dev *Dev) KillNode(node Node) error {
	err := dev.checkForExits()
	dev.isKilled[node.Name] = true
	return errors.Join(err, dev.InjectFault("kill", node.Name))
}

// PauseNode implements Cluster.
func (dev *Dev) PauseNode(node Node) error { return dev.InjectFault("pause", node.Name) }

// ResumeNode implements Cluster.
func (dev *Dev) ResumeNode(node Node) error { return dev.InjectFault("resume", node.Name) }

func (dev *Dev) checkForExits() error {
	nodes, err := dev.readManifest()
	for _, node := range nodes {
		if !node.IsRunning && !dev.isKilled[node.Name] {
			err = errors.Join(err, fmt.Errorf("unexpected exit of node=%s", node.Name))
		}
	}
	return err
}

// Close implements Cluster.
func (dev *Dev) Close() error {
	err := errors.Join(dev.checkForExits(), dev.supervisor.stopWithSignal(syscall.SIGTERM), dev.ports.lock.Close())
	for _, path := range dev.watermarkPaths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
