package cli

import (
	"syscall"
	"testing"
	"time"
)

func TestNodesKeepSellingAfterSignalsThatRequestNoStop(t *testing.T) {
	sale := startSale(t, 2, 10*time.Millisecond)
	for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGALRM} {
		requireNoError(t, syscall.Kill(sale.getNode(0).PID, signal))
		time.Sleep(100 * time.Millisecond)
		if !sale.getNode(0).Running {
			t.Fatalf("the node exited on signal=%q", signal)
		}
	}
	sale.checkGrants()
}
