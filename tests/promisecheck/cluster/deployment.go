package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/pelletier/go-toml/v2"
)

const otherMachineSuffix = ".other"

// Site is the layout of one site of a Deployment. Every node is on a host of its own.
type Site struct {
	Name                   string
	ShardCount, SpareCount int
	// BrokerCount of the first site applies to every initial site. 0 selects the default.
	BrokerCount int
}

// Deployment is a secured cluster from "escrowd init", with one "escrowd serve" process for each node.
type Deployment struct {
	ctx               context.Context
	binary, directory string
	// watermarkDirectory is in a tmpfs, outside which a watermark proves nothing.
	watermarkDirectory string
	hasWatermarkFlag   bool
	ports              portBlock
	hostCount          int
	nodes              []Node
	processes          map[string]*process
}

// CreateDeployment writes the files of a cluster, and starts no node.
func CreateDeployment(ctx context.Context, binary, directory string, sites []Site, initFlags ...string) (*Deployment, error) {
	ports, err := reservePorts()
	if err != nil {
		return nil, err
	}
	deployment := &Deployment{ctx: ctx, directory: directory, ports: ports, processes: map[string]*process{}}
	deployment.watermarkDirectory, err = os.MkdirTemp("/dev/shm", "escrowd-promise-check-")
	if err = errors.Join(err, deployment.SetBinary(binary)); err == nil {
		err = deployment.writeFiles(sites, initFlags)
	}
	if err != nil {
		return nil, errors.Join(err, deployment.Close())
	}
	return deployment, nil
}

func (deployment *Deployment) writeFiles(sites []Site, initFlags []string) error {
	arguments := append([]string{"init", "--dir", deployment.directory, "--base-port", deployment.ports.basePort}, initFlags...)
	if brokerCount := sites[0].BrokerCount; brokerCount > 0 {
		arguments = append(arguments, "--brokers", fmt.Sprint(brokerCount))
	}
	for _, site := range sites {
		arguments = append(arguments, deployment.allocateSite(site))
	}
	if _, err := runCommand(deployment.ctx, deployment.binary, arguments...); err != nil {
		return err
	}
	for _, site := range sites {
		for range site.SpareCount {
			if err := deployment.AddNode(site.Name); err != nil {
				return err
			}
		}
	}
	return deployment.readNodes()
}

// allocateHost returns an unused loopback address.
func (deployment *Deployment) allocateHost() string {
	deployment.hostCount++
	return fmt.Sprintf("127.0.1.%d", deployment.hostCount)
}

func (deployment *Deployment) allocateHosts(hostCount int) []string {
	var hosts []string
	for range hostCount {
		hosts = append(hosts, deployment.allocateHost())
	}
	return hosts
}

// allocateSite returns the argument SITE=HOST,... for a new site.
func (deployment *Deployment) allocateSite(site Site) string {
	return site.Name + "=" + strings.Join(deployment.allocateHosts(site.ShardCount), ",")
}

func (deployment *Deployment) readNodes() error {
	content, err := os.ReadFile(deployment.getPath("cluster.toml"))
	if err != nil {
		return err
	}
	var config struct {
		Sites []struct {
			Name  string
			Nodes []struct {
				Name          string
				ClientAddress string `toml:"client_address"`
				Removed       bool
			}
		}
	}
	err = toml.Unmarshal(content, &config)
	deployment.nodes = nil
	for _, site := range config.Sites {
		for _, node := range site.Nodes {
			if !node.Removed {
				deployment.nodes = append(deployment.nodes,
					Node{node.Name, "https://" + node.ClientAddress, deployment.getPath("data", node.Name), site.Name})
			}
		}
	}
	return err
}

func (deployment *Deployment) getPath(elements ...string) string {
	return filepath.Join(deployment.directory, filepath.Join(elements...))
}

// GetCredentialPaths returns the files of the CA certificate and of a role's token.
func (deployment *Deployment) GetCredentialPaths(role string) (caFile, tokenFile string) {
	return deployment.getPath("credentials", "ca.pem"), deployment.getPath("private", role+".token")
}

// SetBinary selects the binary of later commands and starts. It may be a release that predates --watermark-dir.
func (deployment *Deployment) SetBinary(binary string) error {
	help, err := runCommand(deployment.ctx, binary, "serve", "--help")
	deployment.binary, deployment.hasWatermarkFlag = binary, strings.Contains(help, "--watermark-dir")
	return err
}

// EditConfig runs a command that takes --config, such as "node drain NODE".
func (deployment *Deployment) EditConfig(arguments ...string) error {
	_, err := runCommand(deployment.ctx, deployment.binary, append(arguments, "--config", deployment.getPath("cluster.toml"))...)
	return errors.Join(err, deployment.readNodes())
}

// AddNode appends a spare to a site, and does not start it.
func (deployment *Deployment) AddNode(site string) error {
	return deployment.EditConfig("node", "add", site, deployment.allocateHost(), "--base-port", deployment.ports.basePort)
}

// AddShards appends nodes with one new shard each to a site, and does not start them.
func (deployment *Deployment) AddShards(site string, shardCount int) error {
	arguments := []string{"node", "add", "--shard", "--base-port", deployment.ports.basePort, site}
	return deployment.EditConfig(append(arguments, deployment.allocateHosts(shardCount)...)...)
}

// AddSite appends a site, and does not start its nodes.
func (deployment *Deployment) AddSite(site Site) error {
	return deployment.EditConfig("site", "add", deployment.allocateSite(site), "--base-port", deployment.ports.basePort)
}

// MarkRemoved sets a node's key "removed" in the configuration file, which "node remove" refuses for a voter.
func (deployment *Deployment) MarkRemoved(name string) error {
	path, nameLine := deployment.getPath("cluster.toml"), fmt.Sprintf("name = '%s'\n", name)
	content, err := os.ReadFile(path)
	before, after, found := strings.Cut(string(content), nameLine)
	if !found {
		return errors.Join(err, fmt.Errorf("path=%q has no line=%q", path, nameLine))
	}
	return errors.Join(os.WriteFile(path, []byte(before+nameLine+"removed = true\n"+after), 0o600), deployment.readNodes())
}

// RunAdminCommand runs a command that calls a node's API, such as "cluster vouch".
func (deployment *Deployment) RunAdminCommand(node Node, arguments ...string) error {
	caFile, tokenFile := deployment.GetCredentialPaths("admin")
	_, err := runCommand(deployment.ctx, deployment.binary, append(arguments, "--url", node.URL, "--ca-file", caFile, "--token-file", tokenFile)...)
	return err
}

// RunConfigCommand implements Cluster.
func (deployment *Deployment) RunConfigCommand(ctx context.Context, arguments ...string) (string, error) {
	caFile, tokenFile := deployment.GetCredentialPaths("admin")
	return runCommand(ctx, deployment.binary, append(arguments, "--config", deployment.getPath("cluster.toml"), "--ca-file", caFile, "--token-file", tokenFile)...)
}

// Bootstrap creates the shards of the started nodes. A release without that command has created them by itself.
func (deployment *Deployment) Bootstrap() error {
	help, err := runCommand(deployment.ctx, deployment.binary, "cluster", "--help")
	if err != nil || !strings.Contains(help, "bootstrap") {
		return err
	}
	return deployment.RunAdminCommand(deployment.nodes[0], "cluster", "bootstrap")
}

// ListNodes implements Cluster. It omits removed nodes.
func (deployment *Deployment) ListNodes() []Node { return deployment.nodes }

// StartNode implements Cluster.
func (deployment *Deployment) StartNode(node Node) error {
	return deployment.startWithConfig(node, "cluster.toml")
}

// BackUpConfig saves the configuration file for StartWithOldConfig.
func (deployment *Deployment) BackUpConfig() error {
	content, err := os.ReadFile(deployment.getPath("cluster.toml"))
	return errors.Join(err, os.WriteFile(deployment.getPath("old.toml"), content, 0o600))
}

// StartWithOldConfig starts a node with the file that BackUpConfig has saved.
func (deployment *Deployment) StartWithOldConfig(node Node) error {
	return deployment.startWithConfig(node, "old.toml")
}

// MoveNode gives a stopped node a new host and an empty disk.
func (deployment *Deployment) MoveNode(node Node) error {
	return errors.Join(deployment.SwapMachine(node), deployment.EditConfig("node", "replace", node.Name, deployment.allocateHost()))
}

// StartFormerMachine starts the machine that MoveNode has left, beside its successor, with the file that BackUpConfig has saved.
// It runs until Close.
func (deployment *Deployment) StartFormerMachine(node Node) error {
	return deployment.startServer(node.Name+otherMachineSuffix, Node{Name: node.Name, DataDirectory: node.getBackupPath()}, "old.toml")
}

func (deployment *Deployment) startWithConfig(node Node, configName string) error {
	return deployment.startServer(node.Name, node, configName)
}

// startServer uses machineName for the process, its watermark and its log.
func (deployment *Deployment) startServer(machineName string, node Node, configName string) error {
	if deployment.processes[machineName] != nil {
		return fmt.Errorf("node=%s is already running", node.Name)
	}
	arguments := []string{"serve", "--config", deployment.getPath(configName), "--node", node.Name, "--data-dir", node.DataDirectory}
	watermarkDirectory := filepath.Join(deployment.watermarkDirectory, machineName)
	if err := errors.Join(os.MkdirAll(watermarkDirectory, 0o700), os.MkdirAll(node.DataDirectory, 0o700)); err != nil {
		return err
	}
	if deployment.hasWatermarkFlag {
		arguments = append(arguments, "--watermark-dir", watermarkDirectory)
	}
	child, err := startProcess(deployment.getPath("logs", machineName+".log"), deployment.binary, arguments...)
	if err == nil {
		deployment.processes[machineName] = child
	}
	return err
}

// ClearWatermark emulates the reboot of a stopped node's machine. Unlike a power loss, it keeps unsynced writes.
func (deployment *Deployment) ClearWatermark(node Node) error {
	return emptyDirectory(filepath.Join(deployment.watermarkDirectory, node.Name))
}

// SwapMachine moves a stopped node between two machines, by exchanging its disk for its backup and its watermark for
// the other machine's. That machine has no watermark at first, and an empty disk unless there is a backup.
func (deployment *Deployment) SwapMachine(node Node) error {
	current, other := filepath.Join(deployment.watermarkDirectory, node.Name), filepath.Join(deployment.watermarkDirectory, node.Name+otherMachineSuffix)
	return errors.Join(os.MkdirAll(other, 0o700), os.MkdirAll(node.getBackupPath(), 0o700), swapDirectories(current, other), SwapDiskWithBackup(node))
}

// KillNode implements Cluster.
func (deployment *Deployment) KillNode(node Node) error {
	return deployment.signalNode(node, syscall.SIGKILL)
}

// StopNode stops a node gracefully.
func (deployment *Deployment) StopNode(node Node) error {
	return deployment.signalNode(node, syscall.SIGTERM)
}

// PauseNode implements Cluster.
func (deployment *Deployment) PauseNode(node Node) error {
	return deployment.signalNode(node, syscall.SIGSTOP)
}

// ResumeNode implements Cluster.
func (deployment *Deployment) ResumeNode(node Node) error {
	return deployment.signalNode(node, syscall.SIGCONT)
}

func (deployment *Deployment) signalNode(node Node, signal syscall.Signal) error {
	child := deployment.processes[node.Name]
	if child == nil {
		return fmt.Errorf("node=%s is not running", node.Name)
	}
	if signal == syscall.SIGSTOP || signal == syscall.SIGCONT {
		return child.sendSignal(signal)
	}
	delete(deployment.processes, node.Name)
	return child.stopWithSignal(signal)
}

// Close implements Cluster.
func (deployment *Deployment) Close() error {
	var err error
	for _, child := range deployment.processes {
		err = errors.Join(err, child.stopWithSignal(syscall.SIGKILL))
	}
	return errors.Join(err, os.RemoveAll(deployment.watermarkDirectory), deployment.ports.lock.Close())
}
