package transport

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPingPong measures one message, sent and received, with one message in flight.
func BenchmarkPingPong(b *testing.B) {
	for _, size := range []int{200, 4000, 64000} {
		for _, variant := range []string{"plaintext", "TLS", "emulated"} {
			b.Run(fmt.Sprintf("%s/size=%d", variant, size), func(b *testing.B) {
				options := networkOptions{siteCount: 1, nodesPerSite: 2, useTLS: variant == "TLS"}
				if variant == "emulated" {
					options.roundTrip = testRoundTrip // Traffic inside a site is stamped but not delayed.
				}
				network, done := newTestNetwork(b, options), make(chan struct{})
				var remainingCount atomic.Int64
				var nodes [2]atomic.Pointer[Transport]
				for id := range topology.NodeID(2) {
					nodes[id].Store(network.startNode(id, withReceive(func(from topology.NodeID, payload []byte) {
						if remainingCount.Add(-1) == 0 {
							done <- struct{}{}
						} else {
							nodes[id].Load().Send(from, payload)
						}
					})))
				}
				exchangeMessages := func(count int) {
					remainingCount.Store(int64(count))
					nodes[0].Load().Send(1, make([]byte, size))
					<-done
				}
				exchangeMessages(100)
				b.ReportAllocs()
				b.ResetTimer()
				startTime := getProcessCPUTime()
				exchangeMessages(b.N)
				b.ReportMetric(float64(getProcessCPUTime()-startTime)/float64(b.N), "cpu-ns/op")
			})
		}
	}
}

// BenchmarkConnect measures one new connection: its CPU time, and the memory that each end retains.
// Run it with -benchtime 1x.
func BenchmarkConnect(b *testing.B) {
	getRetainedSize := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The second cycle empties the buffer pool.
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc + statistics.StackInuse)
	}
	for _, useTLS := range []bool{false, true} {
		b.Run(fmt.Sprint("useTLS=", useTLS), func(b *testing.B) {
			const nodeCount, connectionCount = 40, 40 * 39 / 2
			network := newTestNetwork(b, networkOptions{siteCount: 1, nodesPerSite: nodeCount, useTLS: useTLS}).startAllNodes()
			sizeBefore, startTime := getRetainedSize(), getProcessCPUTime()
			for from := range topology.NodeID(nodeCount) {
				for to := range from {
					network.requireResponse(from, to, testTimeout)
				}
			}
			b.ReportMetric(float64(getProcessCPUTime()-startTime)/connectionCount, "cpu-ns/connection")
			time.Sleep(2 * dialInterval)
			b.ReportMetric((getRetainedSize()-sizeBefore)/(2*connectionCount), "bytes/end")
			b.ReportMetric(0, "ns/op")
		})
	}
}
