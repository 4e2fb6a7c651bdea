package httpapi

import (
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/escrowd/escrowd/internal/rawio"
)

// queuedListener accepts the connections of a channel, until that is closed.
type queuedListener struct {
	net.Listener
	backlog chan net.Conn
}

func (listener queuedListener) Accept() (net.Conn, error) {
	if conn, isOpen := <-listener.backlog; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

type numberedConn struct {
	net.Conn
	number   int
	isClosed atomic.Bool
}

func (conn *numberedConn) Close() error {
	conn.isClosed.Store(true)
	return nil
}

// addConnections must run in a synctest bubble.
func (listener queuedListener) addConnections(count int) (added []*numberedConn) {
	for number := range count {
		added = append(added, &numberedConn{number: number})
		listener.backlog <- added[number]
	}
	synctest.Wait()
	return added
}

func TestConnectionsBeyondTheBurstArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int64
		source := queuedListener{backlog: make(chan net.Conn)}
		defer close(source.backlog)
		listener := newPacedListener(source, &requestCount)
		measureAccepts := func(count int) time.Duration {
			start := time.Now()
			for range count {
				source.addConnections(1)
				if _, err := listener.Accept(); err != nil {
					t.Fatal(err)
				}
			}
			return time.Since(start).Round(time.Millisecond)
		}
		if elapsed := measureAccepts(listener.limiter.Burst()); elapsed != 0 {
			t.Errorf("the burst took elapsed=%v, expected 0", elapsed)
		}
		if elapsed := measureAccepts(int(listener.limiter.Limit())); elapsed != time.Second {
			t.Errorf("one second's connections took elapsed=%v", elapsed)
		}
		requestCount.Store(listener.busyCount)
		if elapsed := measureAccepts(int(listener.limiter.Limit())); elapsed != busySlowdown*time.Second {
			t.Errorf("one second's connections took elapsed=%v on a busy node", elapsed)
		}
	})
}

func TestNewestConnectionGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := queuedListener{backlog: make(chan net.Conn)}
		listener := newPacedListener(source, &atomic.Int64{})
		added := source.addConnections(maxWaitingConnections + 1)
		if conn, err := listener.Accept(); conn != added[maxWaitingConnections] {
			t.Errorf("conn=%+v err=%v, expected the newest connection", conn, err)
		}
		if !added[0].isClosed.Load() || added[1].isClosed.Load() {
			t.Error("expected only the oldest connection to be closed")
		}
		close(source.backlog)
		synctest.Wait()
		if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) || !added[1].isClosed.Load() {
			t.Errorf("err=%v, expected the waiting connections to end with the listener", err)
		}
	})
}

func TestOverdueConnectionIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := queuedListener{backlog: make(chan net.Conn)}
		defer close(source.backlog)
		listener := newPacedListener(source, &atomic.Int64{})
		older := source.addConnections(1)[0]
		time.Sleep(maxConnectionWait / 2)
		newer := source.addConnections(2)[0]
		time.Sleep(maxConnectionWait * 3 / 4)
		if _, err := listener.Accept(); err != nil || !older.isClosed.Load() || newer.isClosed.Load() {
			t.Errorf("err=%v, expected only the older connection to be closed", err)
		}
	})
}

func TestAbandonedConnectionGetsNoHandshake(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	sendHello := func() net.Conn {
		conn, err := net.Dial("tcp", socket.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		_, _ = conn.Write([]byte("hello"))
		return conn
	}
	_ = sendHello().Close()
	waiting := sendHello()
	defer waiting.Close()
	_ = sendHello().Close()

	conn, err := newPacedListener(rawio.Listener{Listener: socket}, &atomic.Int64{}).Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if conn.RemoteAddr().String() != waiting.LocalAddr().String() {
		t.Errorf("accepted address=%s, expected the waiting client at %s", conn.RemoteAddr(), waiting.LocalAddr())
	}
}
