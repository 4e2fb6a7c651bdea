package cli

import (
	"context"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"
)

// writeSingleNodeConfig returns the command line that serves the node.
func writeSingleNodeConfig(t *testing.T, clientAddress, peerAddress string) string {
	t.Chdir(t.TempDir())
	content := `cluster_id = "listen"
replicas = 1
[[sites]]
name = "fra"
shards = 1
nodes = [{name = "fra-0", host = "a", client_address = "` + clientAddress + `", peer_address = "` + peerAddress + `"}]`
	if err := os.WriteFile("cluster.toml", []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return "serve --config cluster.toml --node fra-0 --data-dir data --watermark-dir ."
}

func occupyPort(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.3.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func TestNodeListensBesideAdvertisedAddressesThatItCannotBind(t *testing.T) {
	line := writeSingleNodeConfig(t, occupyPort(t).Addr().String(), occupyPort(t).Addr().String())
	listeners := map[string]net.Listener{"--listen-client": occupyPort(t), "--listen-peer": occupyPort(t)}
	for flag, listener := range listeners {
		line += " " + flag + " " + listener.Addr().String()
		listener.Close()
	}
	root := NewRootCommand()
	root.SetArgs(strings.Fields(line))
	root.SetErr(io.Discard)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	result := make(chan error)
	go func() { result <- root.ExecuteContext(ctx) }()
	for flag, listener := range listeners {
		for {
			if conn, err := net.Dial("tcp", listener.Addr().String()); err == nil {
				conn.Close()
				break
			}
			select {
			case err := <-result:
				t.Fatalf("the node ended with error=%v before it listened on %s", err, flag)
			case <-time.After(10 * time.Millisecond):
			}
		}
	}
	cancel()
	if err := <-result; err != nil {
		t.Error(err)
	}
}

func TestInvalidListenAddressIsRejected(t *testing.T) {
	line := writeSingleNodeConfig(t, occupyPort(t).Addr().String(), occupyPort(t).Addr().String())
	// The data directory cannot be opened, so no socket is bound even if a check is missing.
	line += " --data-dir cluster.toml"
	for _, flag := range []string{"--listen-client", "--listen-peer"} {
		checkCommandLine(t, line+" "+flag+" :7400", true, "without credentials")
		checkCommandLine(t, line+" "+flag+" 7400", true, flag+`="7400"`)
	}
}
