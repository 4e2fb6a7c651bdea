package shard

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// benchmarkSite runs three hosts on goroutines and real directories, with channels as the network. Each
// leader is offered records at a fixed rate, and a wait runs from a record's arrival to its commit.
type benchmarkSite struct {
	b            *testing.B
	start        time.Time
	arrivalGap   time.Duration
	nodes        [3]*benchmarkNode
	commitCount  atomic.Int64
	stopChannel  chan struct{}
	runningLoops sync.WaitGroup
	runningWork  sync.WaitGroup
}

type benchmarkNode struct {
	site    *benchmarkSite
	manager *ReplicaManager
	events  chan func()
	writer  *benchmarkWriter
	waits   []time.Duration
}

type benchmarkWriter struct {
	leadership  *Leadership
	nextArrival time.Duration
	// firstArrivals holds the arrival of the first record of each uncommitted batch, then of the open one.
	firstArrivals []time.Duration
}

// BenchmarkReplication reports the wait, and the CPU per record over all replicas.
func BenchmarkReplication(b *testing.B) {
	for _, replicaCount := range []int{1, 3} {
		for _, rate := range []int{500, 50_000, 500_000} {
			b.Run(fmt.Sprintf("replicas=%d/rate=%d", replicaCount, rate), func(b *testing.B) {
				s := startBenchmarkSite(b, replicaCount, rate)
				startCPU, startTime := getProcessCPU(b), time.Now()
				s.waitForCommits(b.N)
				elapsed, cpu := time.Since(startTime), getProcessCPU(b)-startCPU
				s.stop()
				b.ReportMetric(float64(cpu)/float64(b.N), "cpu-ns/op")
				b.ReportMetric(float64(s.nodes[0].manager.GetCounters().Fsyncs)/elapsed.Seconds(), "fsyncs/s/node")
				s.reportWaits()
			})
		}
	}
}

// BenchmarkRebuild times the rebuild of a replica of 10 million records while its leader keeps writing.
func BenchmarkRebuild(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		s := startBenchmarkSite(b, 3, 500_000)
		s.waitForCommits(30_000_000)
		b.StartTimer()
		node, isActive := s.nodes[1], make(chan bool)
		node.events <- func() { node.manager.findReplica(0).replaceWithEmpty(node.manager.findReplica(0).id) }
		for isDone := false; !isDone; isDone = <-isActive {
			time.Sleep(50 * time.Millisecond)
			node.events <- func() { isActive <- node.manager.findReplica(0).recovery.Phase == recovery.PhaseActive }
		}
		b.StopTimer()
		s.stop()
		b.ReportMetric(float64(node.manager.findReplica(0).state.recordLength>>20), "MiB")
		b.StartTimer()
	}
}

func getProcessCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func startBenchmarkSite(b *testing.B, replicaCount, rate int) *benchmarkSite {
	s := &benchmarkSite{b: b, start: time.Now(), stopChannel: make(chan struct{})}
	s.arrivalGap = time.Second * time.Duration(len(s.nodes)) / time.Duration(rate)
	for index := range s.nodes {
		directory, err := disk.OpenDirectory(b.TempDir())
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { _ = directory.Close() })
		id, node := topology.NodeID(index), &benchmarkNode{site: s, events: make(chan func(), 1<<16)}
		node.manager, err = NewReplicaManager(Config{
			Cluster: newTestCluster(3, 0, replicaCount), Node: id, FS: directory, Executor: node, ReadIncarnation: readTestIncarnation, RankRow: rankTestRow,
			Random: rand.New(rand.NewPCG(uint64(index), 0)), Logger: slog.New(slog.DiscardHandler),
			Send: func(to topology.NodeID, message []byte) {
				receiver, copied := s.nodes[to], slices.Clone(message)
				receiver.events <- func() { receiver.manager.Receive(time.Since(s.start), id, copied) }
			},
		})
		if err != nil {
			b.Fatal(err)
		}
		s.nodes[index] = node
	}
	for _, node := range s.nodes {
		s.runningLoops.Go(node.runLoop)
	}
	s.waitForCommits(1)
	b.ResetTimer()
	return s
}

func (s *benchmarkSite) waitForCommits(count int) {
	for target := s.commitCount.Load() + int64(count); s.commitCount.Load() < target && !s.b.Failed(); {
		time.Sleep(10 * time.Millisecond)
	}
}

func (s *benchmarkSite) stop() {
	s.b.StopTimer()
	close(s.stopChannel)
	s.runningLoops.Wait()
	s.runningWork.Wait()
	for _, node := range s.nodes {
		_ = node.manager.Close()
	}
}

func (s *benchmarkSite) reportWaits() {
	waits := slices.Concat(s.nodes[0].waits, s.nodes[1].waits, s.nodes[2].waits)
	slices.Sort(waits)
	for _, percentile := range []int{50, 99} {
		s.b.ReportMetric(waits[len(waits)*percentile/100].Seconds()*1000, fmt.Sprintf("p%d-ms", percentile))
	}
}

// Submit implements disk.Executor.
func (n *benchmarkNode) Submit(work func() error, done func(error)) {
	n.site.runningWork.Go(func() {
		err := work()
		n.events <- func() { done(err) }
	})
}

func (n *benchmarkNode) runLoop() {
	timer := time.NewTimer(0)
	for {
		select {
		case <-n.site.stopChannel:
			return
		case <-timer.C:
		case handleEvent := <-n.events:
			handleEvent()
			for range len(n.events) {
				(<-n.events)()
			}
		}
		now := time.Since(n.site.start)
		if slices.ContainsFunc(n.manager.replicas, func(r *replica) bool { return r.recovery.Phase == recovery.PhasePolling }) {
			n.manager.createShards(false)
		}
		_ = n.manager.Advance(now) // The next call returns the same error.
		nextArrival := n.writeRecords(now)
		if err := n.manager.Advance(now); err != nil {
			n.site.b.Error(err)
			return
		}
		timer.Reset(min(nextArrival, n.manager.GetNextDeadline()) - time.Since(n.site.start))
	}
}

// writeRecords does a leader's work for the records that have arrived, and returns the next arrival.
func (n *benchmarkNode) writeRecords(now time.Duration) time.Duration {
	leadership, gap := n.manager.findReplica(topology.ShardID(n.manager.config.Node)).leadership, n.site.arrivalGap
	if leadership == nil {
		return now + time.Millisecond
	}
	if n.writer == nil || n.writer.leadership != leadership {
		n.writer = &benchmarkWriter{leadership: leadership, nextArrival: now, firstArrivals: []time.Duration{now}}
	}
	w := n.writer
	for len(w.firstArrivals)-1 > len(leadership.inflight) {
		count := (w.firstArrivals[1] - w.firstArrivals[0]) / gap
		for arrival := w.firstArrivals[0]; arrival < w.firstArrivals[1]; arrival += max(gap, 100*time.Microsecond) {
			n.waits = append(n.waits, now-arrival)
		}
		n.site.commitCount.Add(int64(count))
		w.firstArrivals = w.firstArrivals[1:]
	}
	var value [48]byte
	for ; w.nextArrival <= now && leadership.GetOpenBatchSize() < raftnode.MaxAppendBytes/2; w.nextArrival += gap {
		var buffer [48]byte
		key := string(strconv.AppendInt(append(buffer[:0], "@fra:order-000000000"...), int64(w.nextArrival), 10))
		if _, found, _ := leadership.GetRecord(key); !found {
			leadership.PutRecord(key, value[:])
		}
	}
	if leadership.GetOpenBatchSize() > 0 && leadership.CanPropose() {
		leadership.PutRow("pool", value[:])
		leadership.Propose()
		w.firstArrivals = append(w.firstArrivals, w.nextArrival)
	}
	return max(w.nextArrival, now+100*time.Microsecond)
}
