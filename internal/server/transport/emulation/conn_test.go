package emulation

import (
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"
)

func TestHealDeliversOnlyTheDataOfALiveSender(t *testing.T) {
	for isSenderKilled, expected := range map[bool]string{false: "firstsecond", true: ""} {
		table, err := Create(filepath.Join(t.TempDir(), "links"), 2)
		requireNoError(t, err)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		dialled, err := net.Dial("tcp", listener.Addr().String())
		requireNoError(t, err)
		accepted, err := listener.Accept()
		requireNoError(t, err)
		sender, receiver := table.WrapConn(dialled, 0), table.WrapConn(accepted, 1)
		t.Cleanup(func() { _, _, _ = listener.Close(), sender.Close(), receiver.Close() })

		table.SetCut(0, 1, true)
		for _, text := range []string{"first", "second"} {
			_, err = io.WriteString(sender, text)
			requireNoError(t, err)
		}
		if isSenderKilled {
			requireNoError(t, sender.Close())
		}
		time.AfterFunc(time.Second, table.HealAll)
		received, err := io.ReadAll(io.LimitReader(receiver, int64(len("firstsecond"))))
		if string(received) != expected {
			t.Errorf("isSenderKilled=%t: received=%q error=%v, expected %q", isSenderKilled, received, err, expected)
		}
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
