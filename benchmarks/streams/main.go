// Command streams compares a gRPC bidirectional stream with WebSocket as the carrier of calls. A client and a server
// process, each with one thread, exchange the same lines over TLS. Neither parses them.
package main

import (
	"bytes"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/escrowd/escrowd/internal/rawio"
)

const (
	callLine   = `{"op":"grant","id":"@fra/17:PSDSHLP7AZZUOAOB3HZSAHZZSW","pool":"show-123","quantity":2}` + "\n"
	resultLine = `{"index":12345,"status":201,"body":{"id":"@fra/17:PSDSHLP7AZZUOAOB3HZSAHZZSW","pool":"show-123","quantity":2,"outcome":"granted"}}` + "\n"
)

// exchangeFunc sends calls and waits for resultSize bytes of results.
type exchangeFunc func(calls []byte, resultSize int)

type carrier struct {
	serve   func(listener net.Listener, config *tls.Config)
	connect func(socket net.Conn, config *tls.Config) exchangeFunc
}

var carriers = map[string]carrier{
	"websocket":   {serveWebSocket, connectWebSocket},
	"grpc":        makeGRPCCarrier(false),
	"grpc-static": makeGRPCCarrier(true),
}

var allResults = bytes.Repeat([]byte(resultLine), 1000)

func makeResults(calls []byte) []byte { return allResults[:len(calls)/len(callLine)*len(resultLine)] }

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func getValue[Value any](value Value, err error) Value {
	exitOnError(err)
	return value
}

func main() {
	name := flag.String("protocol", "websocket", "websocket, grpc, or grpc-static for fixed flow-control windows")
	callCount := flag.Int("calls", 1, "calls per message, up to 1,000")
	messageCount := flag.Int("messages", 2000, "messages to measure, with a pause of 1 ms after each")
	isServer := flag.Bool("serve", false, "run as the server, on the listener of descriptor 3")
	flag.Parse()
	runtime.GOMAXPROCS(1)
	source := httptest.NewTLSServer(nil) // Only its fixed certificate is used.
	source.Close()
	if *isServer {
		listener := getValue(net.FileListener(os.NewFile(3, "listener"))).(*net.TCPListener)
		go carriers[*name].serve(rawio.Listener{TCPListener: listener}, &tls.Config{Certificates: source.TLS.Certificates})
		getValue(io.Copy(io.Discard, os.Stdin))
		return
	}
	listener := getValue(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	server := exec.Command(os.Args[0], "-serve", "-protocol", *name)
	server.ExtraFiles, server.Stderr = []*os.File{getValue(listener.File())}, os.Stderr
	defer getValue(server.StdinPipe()).Close()
	exitOnError(server.Start())
	socket := getValue(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)))
	exchange := carriers[*name].connect(socket, &tls.Config{RootCAs: source.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "127.0.0.1"})
	calls := bytes.Repeat([]byte(callLine), *callCount)
	var samples [2][6]float64
	for index, count := range []int{*messageCount / 10, *messageCount} {
		for range count {
			exchange(calls, len(makeResults(calls)))
			time.Sleep(time.Millisecond)
		}
		samples[index] = readCounters(socket, server.Process.Pid)
	}
	fmt.Printf("%-11s calls=%-3d per call:", *name, *callCount)
	for index, label := range []string{"server_us", "server_syscalls", "client_us", "client_syscalls", "packets", "data_packets"} {
		fmt.Printf(" %s=%.3f", label, (samples[1][index]-samples[0][index])/float64(*messageCount**callCount))
	}
	fmt.Println()
}

// readCounters returns each process's CPU time and its reads and writes, and then the connection's segments.
func readCounters(socket *net.TCPConn, serverPID int) (counters [6]float64) {
	for index, pid := range []int{serverPID, os.Getpid()} {
		var cpuTime unix.Timespec
		exitOnError(unix.ClockGettime(int32(^pid<<3|2), &cpuTime)) // This is the clock of clock_getcpuclockid(3).
		usage := getValue(getValue(procfs.NewProc(pid)).IO())
		counters[2*index], counters[2*index+1] = float64(cpuTime.Nano())/1000, float64(usage.SyscR+usage.SyscW)
	}
	exitOnError(getValue(socket.SyscallConn()).Control(func(descriptor uintptr) {
		info := getValue(unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO))
		counters[4], counters[5] = float64(info.Segs_in+info.Segs_out), float64(info.Data_segs_in+info.Data_segs_out)
	}))
	return counters
}
