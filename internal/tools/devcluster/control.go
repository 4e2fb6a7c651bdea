package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/escrowd/escrowd/internal/server/rawio"
)

// Faults arrive on a Unix socket, which no web page can reach. Each connection carries one JSON Fault
// and one JSON string: the error, or "".
const (
	socketFileName = "control.sock"
	// maxSocketPathLength is the capacity of sockaddr_un on macOS, the smallest of the supported systems.
	maxSocketPathLength = 103
)

// useSocketPath calls use with a path to the control socket that is short enough to bind or dial.
func useSocketPath(directory string, use func(path string) error) error {
	if path := filepath.Join(directory, socketFileName); len(path) <= maxSocketPathLength {
		return use(path)
	}
	// TMPDIR may be what made the path long.
	temporaryDirectory, err := os.MkdirTemp("/tmp", "escrowd")
	if err != nil {
		return err
	}
	defer os.RemoveAll(temporaryDirectory)
	alias := filepath.Join(temporaryDirectory, "cluster")
	if err := os.Symlink(directory, alias); err != nil {
		return err
	}
	return use(filepath.Join(alias, socketFileName))
}

func listenForFaults(directory string) (listener net.Listener, err error) {
	err = useSocketPath(directory, func(path string) error {
		_ = os.Remove(path) // A killed supervisor leaves its socket behind.
		if listener, err = net.Listen("unix", path); err != nil {
			return err
		}
		return os.Chmod(path, 0o600)
	})
	return listener, err
}

func (cluster *Cluster) serveFaults() {
	listener := rawio.NewRetryingListener(cluster.control, cluster.logger)
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go cluster.respondToFault(conn)
	}
}

func (cluster *Cluster) respondToFault(conn net.Conn) {
	defer conn.Close()
	var fault Fault
	err := json.NewDecoder(conn).Decode(&fault)
	if err == nil {
		err = cluster.ApplyFault(fault)
	}
	message := ""
	if err != nil {
		message = err.Error()
	} else {
		cluster.logger.Info("fault applied", "action", fault.Action, "targets", append(fault.Nodes, fault.Sites...))
	}
	_ = json.NewEncoder(conn).Encode(message) // The sender may have been interrupted.
}

// SendFault asks the cluster that runs in directory to apply fault, and returns once it is in force.
func SendFault(ctx context.Context, directory string, fault Fault) error {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	var conn net.Conn
	err = useSocketPath(directory, func(path string) (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, "unix", path)
		return err
	})
	if err != nil {
		return fmt.Errorf("no dev cluster is ready in %s: %w", directory, err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()

	var message string
	if err = json.NewEncoder(conn).Encode(fault); err == nil {
		err = json.NewDecoder(conn).Decode(&message)
	}
	if err != nil {
		return fmt.Errorf("send action=%s to the dev cluster in %s: %w", fault.Action, directory, err)
	}
	if message != "" {
		return errors.New(message)
	}
	return nil
}
