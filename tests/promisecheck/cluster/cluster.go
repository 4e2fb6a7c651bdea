// Package cluster runs escrowd processes on loopback and injects faults, through documented commands and files only.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Node is a node of a local cluster, in the shape of a dev cluster's manifest.
type Node struct {
	Name          string `json:"name"`
	URL           string `json:"url"`
	DataDirectory string `json:"data_dir"`
	Site          string `json:"-"`
}

// Cluster is what a Dev cluster and a Deployment have in common. Each fault is in force when its method returns.
type Cluster interface {
	ListNodes() []Node
	StartNode(node Node) error
	KillNode(node Node) error
	PauseNode(node Node) error
	ResumeNode(node Node) error
	// RunConfigCommand runs a command that takes --config and calls the nodes, such as "cluster recover". It returns the standard output.
	RunConfigCommand(ctx context.Context, arguments ...string) (string, error)
	// Close ends every process. It reports nodes that had exited by themselves.
	Close() error
}

// WipeDisk empties the data directory of a stopped node.
func WipeDisk(node Node) error { return emptyDirectory(node.DataDirectory) }

// BackUpDisk copies the data directory of a stopped node, replacing any earlier backup.
func BackUpDisk(node Node) error { return copyDirectory(node.DataDirectory, node.getBackupPath()) }

// RestoreDisk replaces the data directory of a stopped node with its backup.
func RestoreDisk(node Node) error { return copyDirectory(node.getBackupPath(), node.DataDirectory) }

// UnmountDisk replaces the data directory of a stopped node with an empty one. Unlike a backup, it keeps the files themselves.
func UnmountDisk(node Node) error {
	return errors.Join(os.Rename(node.DataDirectory, node.getUnmountedPath()), WipeDisk(node))
}

// MountDisk undoes UnmountDisk.
func MountDisk(node Node) error {
	return errors.Join(os.RemoveAll(node.DataDirectory), os.Rename(node.getUnmountedPath(), node.DataDirectory))
}

func (node Node) getUnmountedPath() string { return node.DataDirectory + ".unmounted" }

// SwapDiskWithBackup exchanges the data directory of a stopped node and its backup.
func SwapDiskWithBackup(node Node) error {
	return swapDirectories(node.DataDirectory, node.getBackupPath())
}

func swapDirectories(left, right string) error {
	temporary := left + ".swap"
	return errors.Join(os.Rename(left, temporary), os.Rename(right, left), os.Rename(temporary, right))
}

func (node Node) getBackupPath() string { return node.DataDirectory + ".backup" }

func emptyDirectory(path string) error {
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	return os.MkdirAll(path, 0o700)
}

func copyDirectory(source, destination string) error {
	if err := emptyDirectory(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}

// runCommand returns the command's standard output.
func runCommand(ctx context.Context, binary string, arguments ...string) (string, error) {
	var errorOutput strings.Builder
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w: %s%s", filepath.Base(binary), strings.Join(arguments, " "), err, output, &errorOutput)
	}
	return string(output), nil
}
