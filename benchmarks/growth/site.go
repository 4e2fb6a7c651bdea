package main

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/escrowd/escrowd/client"
)

// site owns the processes and the directory of the measured cluster.
type site struct {
	executable, directory string
	nodes                 []*exec.Cmd
}

func formatURL(nodeIndex int) string {
	return fmt.Sprintf("https://127.0.1.%d:%d", nodeIndex+1, *basePort)
}

func (site *site) createSite() (config client.Config, err error) {
	if site.executable, err = filepath.Abs(*executable); err != nil {
		return config, err
	}
	if site.directory, err = os.MkdirTemp("", "growth"); err != nil {
		return config, err
	}
	if err := site.addNodes(fmt.Sprintf("init --dir . --base-port %d fra=127.0.1.1,127.0.1.2,127.0.1.3", *basePort)); err != nil {
		return config, err
	}
	authority, authorityErr := os.ReadFile(filepath.Join(site.directory, "credentials/ca.pem"))
	token, tokenErr := os.ReadFile(filepath.Join(site.directory, "private/admin.token"))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	return client.Config{Endpoints: []string{formatURL(0)}, Token: string(token), TLS: &tls.Config{RootCAs: roots}}, errors.Join(authorityErr, tokenErr)
}

func (site *site) doubleShards() error {
	return site.addNodes("node add --shard fra 127.0.1.4 127.0.1.5 127.0.1.6")
}

// addNodes runs a command that configures three nodes, starts those, and creates their shards.
func (site *site) addNodes(commandLine string) error {
	if err := site.runCommand(commandLine); err != nil {
		return err
	}
	for range 3 {
		index, cpu := strconv.Itoa(len(site.nodes)), strconv.Itoa(*firstCPU+2*len(site.nodes))
		node := exec.Command("taskset", "-c", cpu, site.executable, "serve", "--config", "cluster.toml", "--node", "fra-"+index, "--data-dir", index, "--watermark-dir", ".")
		node.Dir = site.directory
		if err := node.Start(); err != nil {
			return err
		}
		site.nodes = append(site.nodes, node)
	}
	return site.runCommand("cluster bootstrap --ca-file credentials/ca.pem --token-file private/admin.token --url " + formatURL(len(site.nodes)-1))
}

func (site *site) runCommand(commandLine string) error {
	command := exec.Command(site.executable, strings.Fields(commandLine)...)
	command.Dir = site.directory
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("escrowd %s: %w\n%s", commandLine, err, output)
	}
	return nil
}

// readCPUSeconds returns the CPU time of this process, followed by that of each node.
func (site *site) readCPUSeconds() (seconds []float64, err error) {
	processIDs := []int{os.Getpid()}
	for _, node := range site.nodes {
		processIDs = append(processIDs, node.Process.Pid)
	}
	for _, processID := range processIDs {
		process, err := procfs.NewProc(processID)
		if err != nil {
			return nil, err
		}
		status, err := process.Stat()
		if err != nil {
			return nil, err
		}
		seconds = append(seconds, status.CPUTime())
	}
	return seconds, nil
}

func (site *site) removeSite() {
	for _, node := range site.nodes {
		_, _ = node.Process.Kill(), node.Wait() // The signal makes the status nonzero.
	}
	os.RemoveAll(site.directory)
}
