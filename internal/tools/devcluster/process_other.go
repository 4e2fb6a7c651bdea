//go:build !linux

package devcluster

import (
	"syscall"
	"time"
)

// GetProcessAttributes keeps nodes in the supervisor's process group. There is no parent-death signal
// here, so they end with the terminal instead.
func GetProcessAttributes() *syscall.SysProcAttr { return nil }

// waitUntilStopped allows time for the signal's delivery, since waitid is not available here.
func waitUntilStopped(int) { time.Sleep(20 * time.Millisecond) }
