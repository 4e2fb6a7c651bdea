package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func makeRemote(request protocol.Request) protocol.Request {
	request.IsRemote = true
	return request
}

func (scenario *scenario) getHolder(shard topology.ShardID) topology.NodeID {
	scenario.t.Helper()
	scenario.waitForCompleteCopies()
	scenario.require(scenario.err == nil, "shard %s has no copy", formatID(shard))
	return scenario.GetCopyStatus(shard).Holder
}

func (scenario *scenario) listFirstShardCopies() map[topology.NodeID]protocol.StoredCopy {
	copies := map[topology.NodeID]protocol.StoredCopy{}
	for id, node := range scenario.nodes {
		stored, _ := node.process.engine.GetCopyHolder().ListCopies()
		if index := slices.IndexFunc(stored, func(stored protocol.StoredCopy) bool { return stored.ID.Shard == 0 }); index >= 0 {
			copies[id] = stored[index]
		}
	}
	return copies
}

type copyTraffic struct{ messageCount, chunkBytes int }

func (scenario *scenario) measureCopyTraffic(run func()) (traffic copyTraffic) {
	scenario.network.observePacket = func(_, _ topology.NodeID, packet *protocol.Packet) {
		for _, message := range packet.CopyMessages {
			if traffic.messageCount++; message.Update != nil {
				traffic.chunkBytes += len(message.Update.Chunk)
			}
		}
	}
	run()
	scenario.network.observePacket = nil
	return traffic
}

func (scenario *scenario) grantRemotely() {
	scenario.t.Helper()
	scenario.expectCode(protocol.CodeOK, 0, makeRemote(makeGrant(scenario.MakeHomedID(0), 2)))
}

func (scenario *scenario) destroySite(siteIndex int) {
	scenario.Destroy(scenario.ListSiteNodes(siteIndex)...)
	scenario.startNodes(scenario.ListSiteNodes(siteIndex))
}

// restoreShards settles without the shop's records, so only what the sources have survives.
func (scenario *scenario) restoreShards(options disaster.RecoverOptions) {
	scenario.t.Helper()
	_, err := scenario.Recover(options)
	scenario.require(err == nil, "recover: %v", err)
	_, err = scenario.Settle(makeOpenFile())
	scenario.require(err == nil, "settle: %v", err)
}

func (scenario *scenario) expectConsentError(text string, options disaster.RecoverOptions) {
	scenario.t.Helper()
	_, err := scenario.Recover(options)
	scenario.require(errors.Is(err, disaster.ErrConsentRequired) && strings.Contains(err.Error(), text), "error=%v, expected one about %q", err, text)
}

func TestCopyIsInNearestSiteAndIdleShardsSendNothing(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3, 3}}, 100)
	for _, shard := range scenario.cluster.ListShards() {
		siteIndex := shard.GetSiteIndex()
		roundTrips := scenario.network.roundTrips[siteIndex]
		actual, shortest := roundTrips[scenario.getHolder(shard).GetSiteIndex()], slices.Min(slices.Delete(slices.Clone(roundTrips), siteIndex, siteIndex+1))
		scenario.require(actual <= shortest+shortest/10, "shard %s has its copy at roundTrip=%v, expected %v", formatID(shard), actual, shortest)
	}
	scenario.RunFor(10 * time.Second)
	traffic := scenario.measureCopyTraffic(func() { scenario.RunFor(30 * time.Second) })
	scenario.require(traffic.messageCount == 0, "idle shards sent %+v", traffic)

	holder := scenario.getHolder(0)
	scenario.WipeDisk(holder)
	scenario.Start(holder)
	scenario.pollUntil("the idle shard has replaced its lost copy", time.Minute, func() bool { return scenario.listFirstShardCopies()[holder].End.Length > 0 })
}

func TestRemoteConfirmWaitsOneRoundTrip(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 100_000)
	roundTrip := scenario.network.roundTrips[0][scenario.getHolder(0).GetSiteIndex()]
	holds := scenario.runArrivals(10*time.Millisecond, 3*time.Second, func() *Call {
		return scenario.Submit(0, makeHold(scenario.MakeHomedID(0), 1, time.Hour), nil)
	})
	lag := scenario.GetCopyStatus(0).Lag
	scenario.require(lag > 0 && lag < time.Second, "lag=%v, expected under 1s", lag)
	var confirms []*Call
	for _, hold := range holds {
		confirms = append(confirms, scenario.Submit(0, makeRemote(protocol.Request{Operation: protocol.OperationConfirm, ID: hold.Request.ID}), nil))
		scenario.RunFor(drawExponential(scenario.random, 2*time.Millisecond))
	}
	scenario.WaitForResponses(confirms...)
	scenario.require(scenario.err == nil, "a confirm has failed")
	wait := getWaitQuantile(confirms, 0.99)
	t.Logf("roundTrip=%v waitP50=%v waitP99=%v", roundTrip, getWaitQuantile(confirms, 0.5), wait)
	scenario.require(len(selectCalls(confirms, protocol.CodeOK)) == len(confirms) && wait > roundTrip && wait <= roundTrip+15*time.Millisecond,
		"waitP99=%v at roundTrip=%v, expected at most 15ms more, and no failure", wait, roundTrip)
}

func TestRemoteWriteDuringCut(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 1000)
	scenario.RunFor(time.Second)
	heal, grant := scenario.Partition(scenario.ListSiteNodes(0)), makeGrant(scenario.MakeHomedID(0), 1)
	for node := range topology.NodeID(2) {
		call := scenario.submitOnce(node, makeRemote(grant))
		scenario.require(call.Response.Code == protocol.CodeCopyUnreachable, "%v, expected copy_unreachable", call)
	}
	call := scenario.expectCode(protocol.CodeOK, 0, grant)
	scenario.require(call.Response.Replayed && call.GetWait() < 20*time.Millisecond, "%v, expected a prompt replay", call)
	lag := scenario.GetCopyStatus(0).Lag
	scenario.require(lag > 5*time.Second, "lag=%v, expected the duration of the cut", lag)
	heal()
	scenario.expectCode(protocol.CodeOK, 0, makeRemote(grant))
	scenario.finish()

	single := newScenario(t, Config{ShardCounts: []int{3}}, 10)
	single.expectCode(protocol.CodeSingleSite, 0, makeRemote(makeGrant(single.MakeID(0), 1)))
	single.expectUnits(0, 0)
}

func TestFailedHolderIsReplaced(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*Simulator, topology.NodeID){
		"power loss": (*Simulator).Crash,
		"hung disk":  (*Simulator).HangDisk,
		"drain":      func(simulator *Simulator, id topology.NodeID) { simulator.Drain(id) },
		"failed sync": func(simulator *Simulator, id topology.NodeID) {
			simulator.SetDiskFaults(id, disk.Faults{FailSync: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{ShardCounts: []int{3, 4}}, 1000)
			scenario.RunFor(time.Second)
			first := scenario.getHolder(0)
			injectFault(scenario.Simulator, first)
			scenario.RunFor(2 * time.Second)
			startedAt := scenario.now
			scenario.grantRemotely()
			second := scenario.GetCopyStatus(0).Holder
			scenario.require(second != first && scenario.now-startedAt < 3*time.Second, "holder=%s after wait=%v, expected another", formatID(second), scenario.now-startedAt)
			scenario.Heal()
			scenario.RunFor(time.Second)
			scenario.pollUntil("the former copy is removed", 20*time.Second, func() bool { return len(scenario.listFirstShardCopies()) == 1 })
			scenario.finish()
		})
	}
}

func TestNewLeaderContinuesTheCopy(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}, HasLongNames: true}, 10_000)
	for range 200 {
		scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeHomedID(0), 1))
	}
	holder := scenario.getHolder(0)
	traffic := scenario.measureCopyTraffic(func() {
		scenario.Kill(scenario.GetLeader(0))
		scenario.grantRemotely()
	})
	scenario.require(scenario.GetCopyStatus(0).Holder == holder && traffic.chunkBytes < 2000, "the new leader sent %+v, expected only its new records", traffic)
}

func TestCopyCatchesUpAtABoundedRate(t *testing.T) {
	t.Parallel()
	longtest.SkipByDefault(t)
	const maxBytesPerSecond = 10 << 20
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, HasLongNames: true, SkipsStateChecks: true}, 10_000_000)
	sendGrant := func() *Call { return scenario.Submit(0, makeGrant(scenario.MakeShardID(0), 1), nil) }
	getLagBytes := func() int64 { return scenario.GetStatus(0).Replicas[0].Copy.LagBytes }
	scenario.RunFor(time.Second)
	heal := scenario.Partition(scenario.ListSiteNodes(0))
	before := scenario.runArrivals(2*time.Millisecond, 3*time.Minute, sendGrant)
	heal()
	backlogBytes, healedAt := getLagBytes(), scenario.now
	var during []*Call
	for getLagBytes() > 1<<20 && scenario.now < healedAt+time.Minute && scenario.err == nil {
		during = append(during, scenario.runArrivals(2*time.Millisecond, 100*time.Millisecond, sendGrant)...)
	}
	elapsed, waitBefore, waitDuring := scenario.now-healedAt, getWaitQuantile(before, 0.99), getWaitQuantile(during, 0.99)
	t.Logf("backlogBytes=%d elapsed=%v waitP99=%v, and %v before", backlogBytes, elapsed, waitDuring, waitBefore)
	scenario.require(float64(backlogBytes)/elapsed.Seconds() < maxBytesPerSecond && elapsed < 10*time.Second && waitDuring < 2*waitBefore,
		"expected a catch-up within 10s, below maxBytesPerSecond=%d, at under twice the wait", maxBytesPerSecond)
}

func TestSmallChunksDoNotDelayARemotelyDurableWrite(t *testing.T) {
	t.Parallel()
	config := Config{ShardCounts: []int{3, 3}, HasLongNames: true, SkipsStateChecks: true, DiskLatency: 8 * time.Millisecond}
	config.Tuning.ChunkBytes, config.Tuning.RecordSegmentBytes = 512, 32<<10
	scenario := newScenario(t, config, 10_000)
	heal := scenario.Partition(scenario.ListSiteNodes(0))
	scenario.runArrivals(time.Millisecond, time.Second, func() *Call { return scenario.Submit(0, makeGrant(scenario.MakeShardID(0), 1), nil) })
	heal()
	call := scenario.submitOnce(0, makeRemote(makeGrant(scenario.MakeShardID(0), 1)))
	scenario.require(call.Response.Code == protocol.CodeOK && call.End-call.Start < progressDelay, "call=%v, expected a grant within timeout=%v", call, progressDelay)
}

func TestCopyAndBackupFreeDeletedPools(t *testing.T) {
	t.Parallel()
	const keptPool = "kept"
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, HasLongNames: true}, 10_000)
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: keptPool, Quantity: 1000})
	for index := range 200 {
		request := makeGrant(scenario.MakeHomedID(0), 1)
		if index%50 == 0 {
			request.Pool = keptPool
		}
		scenario.expectCode(protocol.CodeOK, 0, request)
	}
	holder, fs := scenario.getHolder(0), disk.NewMemoryFS()
	measureBackup := func() (size int) {
		backup := scenario.updateBackup(fs)
		defer backup.Close()
		sources, err := backup.ListSources(scenario.cluster, []topology.ShardID{0})
		scenario.require(err == nil && len(sources) == 1, "sources=%v error=%v", sources, err)
		chunk, _ := sources[0].ReadChunk(0, 0)
		return len(chunk)
	}
	copyBytes, backupBytes := scenario.GetStatus(holder).Storage.CopyBytes, measureBackup()
	scenario.expectCode(protocol.CodeOK, 0, makeDeletion(true))
	scenario.pollUntil("the copy has shrunk", 5*time.Second, func() bool { return scenario.GetStatus(holder).Storage.CopyBytes < copyBytes/8 })
	size := measureBackup()
	scenario.require(size > 0 && size < backupBytes/8, "the backup has size=%d, and had %d", size, backupBytes)

	scenario.waitForCompleteCopies()
	scenario.destroySite(0)
	scenario.restoreShards(disaster.RecoverOptions{Shards: scenario.listSiteShards(0)})
	scenario.require(scenario.GetTotals(keptPool).Allocated == 4, "totals=%+v, expected allocated=4", scenario.GetTotals(keptPool))
	scenario.finish()
}

func (scenario *scenario) updateBackup(fs disk.FS) *disaster.Backup {
	scenario.t.Helper()
	backup, err := disaster.CreateBackup(fs, scenario.cluster.ID)
	scenario.require(err == nil, "backup: %v", err)
	for _, shard := range scenario.cluster.ListShards() {
		shardBackup := scenario.newCoordinator().NewShardBackup(backup, shard)
		_, err = shardBackup.RunPass()
		err = errors.Join(err, shardBackup.Close())
		scenario.require(err == nil, "backup of shard %s: %v", formatID(shard), err)
	}
	return backup
}

// No peer survives that knows the pool's limit.
func TestWholeClusterIsRestoredFromBackup(t *testing.T) {
	t.Parallel()
	scenario, fs := newScenario(t, Config{ShardCounts: []int{3, 3}}, 1000), disk.NewMemoryFS()
	for siteIndex := range 2 {
		scenario.expectCode(protocol.CodeOK, siteIndex, makeGrant(scenario.MakeID(siteIndex), 7))
		scenario.require(scenario.updateBackup(fs).Close() == nil, "the backup did not close")
		fs.Crash(scenario.random)
	}
	scenario.Destroy(scenario.cluster.ListNodes()...)
	scenario.startNodes(scenario.cluster.ListNodes())
	options := disaster.RecoverOptions{Shards: scenario.cluster.ListShards()}
	scenario.expectConsentError("no node has its records", options)

	_, err := disaster.OpenBackup(fs, "other")
	scenario.require(err != nil, "another cluster opened the backup")
	backup, err := disaster.OpenBackup(fs, scenario.cluster.ID)
	scenario.require(err == nil, "open: %v", err)
	options.Sources, err = backup.ListSources(scenario.cluster, options.Shards)
	scenario.require(err == nil, "list: %v", err)
	scenario.restoreShards(options)
	scenario.expectUnits(14, 0)
	scenario.finish()
}

func TestRecoveryNeedsConsentWithoutLatestCopy(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 4}}, 1000)
	scenario.RunFor(time.Second)
	first := scenario.getHolder(0)
	scenario.Kill(first)
	scenario.grantRemotely()
	second, options := scenario.GetCopyStatus(0).Holder, disaster.RecoverOptions{Shards: scenario.listSiteShards(0)}
	scenario.destroySite(0)
	scenario.Start(first)
	scenario.RunFor(2 * time.Second)

	scenario.Kill(second)
	restore, expected := scenario.BackUpDisk(second), "node="+scenario.cluster.FormatNode(second)+" held its latest off-site copy"
	scenario.expectConsentError(expected, options)
	scenario.WipeDisk(second)
	scenario.Start(second)
	scenario.expectConsentError(expected, options)

	restore()
	scenario.Start(second)
	scenario.restoreShards(options)
	scenario.expectUnits(2, 0)
	scenario.finish()
}

// A site that runs behind a cut must get no remote acknowledgement once a recovery has read its copy.
func TestHolderFencesRetiredIncarnation(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 1000)
	scenario.RunFor(time.Second)
	holder := scenario.getHolder(0)
	heal, before := scenario.Partition(scenario.ListSiteNodes(0)), scenario.listFirstShardCopies()[holder]
	var delayed [][]byte
	scenario.network.observePacket = func(from, to topology.NodeID, packet *protocol.Packet) {
		if from == 0 && to == holder && len(packet.CopyMessages) > 0 {
			payload, _ := packet.MarshalMsg(nil)
			delayed = append(delayed, payload)
		}
	}
	scenario.submitOnce(0, makeRemote(makeGrant(scenario.MakeHomedID(0), 1)))
	scenario.network.observePacket = nil
	scenario.destroySite(0)
	heal()
	_, err := scenario.Recover(disaster.RecoverOptions{Shards: scenario.listSiteShards(0)})
	scenario.require(err == nil && len(delayed) > 0, "error=%v delayedCount=%d", err, len(delayed))
	for _, payload := range delayed {
		scenario.nodes[holder].receivePacket(0, payload)
	}
	scenario.RunFor(50 * time.Millisecond)
	after := scenario.listFirstShardCopies()[holder]
	scenario.require(after == before, "the retired copy is %+v, expected %+v", after, before)
}

func copyFiles(t *testing.T, source, target disk.FS, prefix string) {
	t.Helper()
	names, err := source.List()
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }) {
		data, readErr := storage.ReadFile(source, name)
		err = errors.Join(err, readErr, storage.ReplaceFile(target, name, "temporary", func(file disk.File) error { return storage.WriteBulk(file, data, 0) }))
	}
	if err != nil {
		t.Fatal(err)
	}
}
