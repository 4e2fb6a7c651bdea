package devcluster

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// GetProcessAttributes ties a node's life to the supervisor's, even if that is killed. The separate
// process group leaves a terminal's Ctrl-C to the supervisor.
func GetProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// waitUntilStopped returns once every thread of the child has stopped, or the child has exited.
func waitUntilStopped(pid int) {
	var info unix.Siginfo
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		err = unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	}
}
