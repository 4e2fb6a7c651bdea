package rawio

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"
)

func connectPair(t *testing.T) (client *Conn, server net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	if server, err = (Listener{listener.(*net.TCPListener)}).Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = dialled.Close(), server.Close() })
	return NewConn(dialled.(*net.TCPConn)), server
}

func TestLargeWriteArrivesWhole(t *testing.T) {
	client, server := connectPair(t)
	sent := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	acceptedCount, err := client.WriteWithoutWaiting(sent)
	if err != nil || acceptedCount == 0 || acceptedCount == len(sent) {
		t.Fatalf("acceptedCount=%d err=%v, expected a partial write", acceptedCount, err)
	}
	go func() {
		_, _ = client.Write(sent[acceptedCount:])
		_ = client.Close()
	}()
	if received, err := io.ReadAll(server); err != nil || !bytes.Equal(received, sent) {
		t.Fatalf("receivedCount=%d err=%v, expected the %d bytes that were sent", len(received), err, len(sent))
	}
}

func TestReadDeadlineIsATimeout(t *testing.T) {
	_, server := connectPair(t)
	_ = server.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
	var netErr net.Error
	if _, err := server.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || !errors.As(err, &netErr) || !netErr.Timeout() {
		t.Fatalf("err=%v, expected a timeout", err)
	}
}

func TestWriteToClosedPeerFails(t *testing.T) {
	client, server := connectPair(t)
	_ = server.Close()
	if count, err := client.Write(make([]byte, 32<<20)); err == nil {
		t.Fatalf("count=%d, expected an error", count)
	}
}

func TestDataThatHasArrivedOutlivesTheDeadline(t *testing.T) {
	client, server := connectPair(t)
	buffer := make([]byte, 1)
	_, _ = client.Write([]byte("ab"))
	_, _ = server.Read(buffer) // Waits for both bytes, which share a segment.
	_ = server.SetReadDeadline(time.Now().Add(-time.Second))
	if _, err := server.Read(buffer); err != nil || buffer[0] != 'b' {
		t.Fatalf("buffer=%q err=%v, expected the second byte", buffer, err)
	}
	if _, err := server.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("err=%v, expected a timeout", err)
	}
}

func TestWriteDeadlineLimitsOnlyWaiting(t *testing.T) {
	client, server := connectPair(t)
	_ = server.SetWriteDeadline(time.Now().Add(-time.Second))
	if count, err := server.Write([]byte("a")); count != 1 || err != nil {
		t.Fatalf("count=%d err=%v, expected the byte to be written", count, err)
	}
	count, err := server.Write(make([]byte, 32<<20))
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("count=%d err=%v, expected a timeout", count, err)
	}
	_ = server.Close()
	if received, err := io.ReadAll(client); err != nil || len(received) != 1+count {
		t.Fatalf("receivedCount=%d err=%v, expected %d", len(received), err, 1+count)
	}
}

// The kernel accepts data into any free space, but reports a socket as writable only once much of it is free.
func TestWriteThatWaitedUntilItsDeadlineFails(t *testing.T) {
	const timeout = 300 * time.Millisecond
	client, server := connectPair(t)
	go func() {
		buffer := make([]byte, 64<<10)
		for err := error(nil); err == nil; time.Sleep(timeout / 5) {
			_, err = io.ReadFull(client, buffer)
		}
	}()
	chunk := make([]byte, 4<<10)
	for start := time.Now(); time.Since(start) < 20*timeout; {
		_ = server.SetWriteDeadline(time.Now().Add(timeout))
		if _, err := server.Write(chunk); errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
	t.Errorf("a slow reader never caused a write to fail with timeout=%s", timeout)
}

func TestTransfersDoNotAllocate(t *testing.T) {
	client, server := connectPair(t)
	buffer := make([]byte, 1)
	allocationCount := testing.AllocsPerRun(100, func() {
		_, _ = client.Write(buffer)
		_, _ = server.Read(buffer)
	})
	if allocationCount != 0 {
		t.Errorf("allocationCount=%v for a write and a read, expected 0", allocationCount)
	}
}
