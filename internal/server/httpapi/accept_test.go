package httpapi

import (
	"bufio"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// logSignal receives a value once something has been logged.
type logSignal chan struct{}

func (signal logSignal) Write(line []byte) (int, error) {
	select {
	case signal <- struct{}{}:
	default:
	}
	return len(line), nil
}

// The test lowers the descriptor limit of the process, so it must not be parallel.
func TestServerSurvivesAnAcceptError(t *testing.T) {
	const timeout = 10 * time.Second
	cluster, logged := apitest.NewCluster(1, "fra"), make(logSignal, 1)
	listener := apitest.Listen(t, &cluster.Sites[0].Nodes[0])
	logger := slog.New(slog.NewTextHandler(logged, &slog.HandlerOptions{Level: slog.LevelError}))
	server := NewServer(Config{Backend: &apitest.Backend{Cluster: cluster}, Logger: logger})
	var limit syscall.Rlimit
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err = errors.Join(err, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)); err != nil {
		t.Fatal(err)
	}
	defer conn.Close()

	err = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max})
	apitest.Serve(t, server, listener)
	select {
	case <-logged:
	case <-time.After(timeout):
		t.Errorf("no accept error was logged within timeout=%v", timeout)
	}
	if err = errors.Join(err, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit), conn.SetDeadline(time.Now().Add(timeout))); err != nil {
		t.Fatal(err)
	}

	fmt.Fprint(conn, "GET /readyz HTTP/1.1\r\nHost: localhost\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Errorf("status=%d, expected 200", response.StatusCode)
	}
}
