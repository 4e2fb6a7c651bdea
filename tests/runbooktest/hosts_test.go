//go:build runbook

package runbooktest

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
)

var execStartPattern = regexp.MustCompile(`(?m)^ExecStart=(.*)$`)

// process is a node or the proxy.
type process struct {
	*os.Process
	host   string
	exited chan struct{}
}

func (f *fixture) getHostPath(host string, elements ...string) string {
	return filepath.Join(f.directory, "hosts", host, filepath.Join(elements...))
}

func (f *fixture) findProcess(name string) *process {
	value, _ := f.processes.Load(name)
	found, _ := value.(*process)
	return found
}

func (f *fixture) isRunning(name string) bool {
	found := f.findProcess(name)
	return found != nil && found.Signal(syscall.Signal(0)) == nil
}

func (f *fixture) startProcess(name, host string, arguments ...string) error {
	logFile, err := os.OpenFile(filepath.Join(f.directory, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env, command.SysProcAttr = []string{"GOMAXPROCS=2"}, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Stderr = io.MultiWriter(logFile) // Forces a pipe, to which a file size limit does not apply.
	if err := command.Start(); err != nil {
		return err
	}
	started := &process{command.Process, host, make(chan struct{})}
	f.processes.Store(name, started)
	go func() {
		_, _ = command.Wait(), logFile.Close()
		close(started.exited)
	}()
	return nil
}

func (f *fixture) stopProcesses(signal os.Signal, names ...string) {
	for _, name := range names {
		if found := f.findProcess(name); found != nil {
			_ = found.Signal(signal) // It may have exited.
			defer func() { <-found.exited }()
		}
	}
}

// handleSystemctl executes the systemctl of testdata/hosts.sh.
func (f *fixture) handleSystemctl(writer http.ResponseWriter, request *http.Request) {
	host, verb, name := request.PathValue("host"), request.PathValue("verb"), strings.TrimPrefix(request.PathValue("unit"), "escrowd@")
	if err := f.controlUnit(host, verb, name); err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
	}
}

func (f *fixture) controlUnit(host, verb, name string) error {
	if f.isRunning(name) && f.findProcess(name).host != host {
		return fmt.Errorf("node=%s does not run on host=%s", name, host)
	}
	switch verb {
	case "stop", "disable":
		f.stopProcesses(syscall.SIGTERM, name)
		return nil
	case "restart":
		f.stopProcesses(syscall.SIGTERM, name)
		return f.startUnit(host, name)
	case "start", "enable":
		return f.startUnit(host, name)
	}
	return fmt.Errorf("verb=%q is not supported", verb)
}

// startUnit runs the node's container, or else the ExecStart of the unit that is installed on host, below that host's root directory.
func (f *fixture) startUnit(host, name string) error {
	script := f.getHostPath(host, "container-"+name+".sh")
	if _, err := os.Stat(script); err == nil && !f.isRunning(name) {
		return f.startProcess(name, host, "unshare", "--mount", "bash", "-e", script)
	}
	unit, err := os.ReadFile(f.getHostPath(host, "etc/systemd/system/escrowd@.service"))
	if err != nil || f.isRunning(name) {
		return err
	}
	line := " " + string(execStartPattern.FindSubmatch(unit)[1]) + " --watermark-dir /dev/shm"
	line = strings.NewReplacer(" /", " "+f.getHostPath(host)+"/", "%i", name).Replace(line)
	return f.startProcess(name, host, append(strings.Fields(line), "--emulated-links", filepath.Join(f.directory, "links"))...)
}

// prepareHosts creates the hosts that the docs call 127.0.SUFFIX, and installs the release on them.
func (f *fixture) prepareHosts(suffixes ...string) {
	for _, suffix := range suffixes {
		host := f.network + suffix
		for _, directory := range []string{"etc/systemd/system", "usr/local/bin", "var/lib/escrowd"} {
			f.requireNoError(os.MkdirAll(f.getHostPath(host, directory), 0o700))
		}
		f.createSharedMemory(f.getHostPath(host))
		for _, path := range []string{"bin/escrowd", "deploy/escrowd@.service"} {
			f.requireNoError(os.Symlink(filepath.Join(f.repository, path), f.getHostPath(host, filepath.Base(path))))
		}
		f.requireResult(f.runShell(fmt.Sprintf("ssh %s '%s'", host, f.getBlock("With systemd"))), 0)
	}
}

// powerOff kills nodes, erases their hosts' memory, and makes those hosts unreachable.
func (f *fixture) powerOff(names ...string) {
	f.stopProcesses(syscall.SIGKILL, names...)
	for _, name := range names {
		root := f.getHostPath(f.findProcess(name).host)
		f.requireNoError(os.RemoveAll(root + "/dev/shm"))
		f.requireNoError(os.Rename(root, root+".off"))
	}
}

// powerOn boots the hosts of nodes, and does not start the nodes.
func (f *fixture) powerOn(names ...string) {
	for _, name := range names {
		root := f.getHostPath(f.findProcess(name).host)
		f.requireNoError(os.Rename(root+".off", root))
		f.createSharedMemory(root)
	}
}

// createSharedMemory gives the host at root an empty /dev/shm. Outside a tmpfs, its watermarks would prove nothing.
func (f *fixture) createSharedMemory(root string) {
	directory, err := os.MkdirTemp("/dev/shm", "escrowd-runbook-")
	f.requireNoError(err)
	f.t.Cleanup(func() { _ = os.RemoveAll(directory) })
	f.requireNoError(errors.Join(os.Chmod(directory, os.ModeSticky|0o777), os.MkdirAll(root+"/dev", 0o755), os.Symlink(directory, root+"/dev/shm")))
}
