// Package engine is the deterministic core of a node: its replicas, the allocators of the shards
// that it leads, and the routing of requests. The server and the simulator both run it.
package engine

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/affinity"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/allocator"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/replication/offsite"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// Time is one reading of both clocks. It must be taken after the events that it accompanies arrived.
type Time = allocator.Time

// Config holds an Engine's dependencies. The callbacks must not call back into the Engine.
type Config struct {
	Cluster  *topology.Cluster
	Node     topology.NodeID
	FS       disk.FS
	Executor disk.Executor
	Random   *rand.Rand
	Logger   *slog.Logger
	Tuning   shard.Tuning
	// OpenWatermarks and AreWatermarksRestorable are described in shard.Config.
	OpenWatermarks          func(shard.WatermarkFile) ([]byte, error)
	AreWatermarksRestorable bool
	// MachineID and CreationRecords are described in shard.Config.
	MachineID       string
	CreationRecords shard.CreationRecords
	// DiskWrittenAt is the time of the last write to FS before this process started, or zero.
	DiskWrittenAt time.Time
	// Send transmits a packet, which is valid only during the call.
	Send func(to topology.NodeID, packet *protocol.Packet)
	// Respond completes a Submit. The response is valid only during the call.
	Respond func(token uint64, response *protocol.Response)
	// ReadSite starts an OperationReadSite. It calls respond later, on the event loop.
	ReadSite func(request protocol.Request, respond func(*protocol.Response))
}

// Engine is not safe for concurrent use. Call Advance after every group of other calls.
type Engine struct {
	config    Config
	now       Time
	replicas  *shard.ReplicaManager
	leaders   []*leader
	directory *directory
	router    *router
	packets   packetSet
	budget    packetBudget
	// copyConfig is shared by copies and the leaders' senders.
	copyConfig offsite.Config
	copies     *offsite.Holder
	// servingShards holds one shard of each other site, by site index.
	servingShards map[int]servingShard
	// localEnvelopes are addressed to shards led by this node.
	localEnvelopes []*protocol.Envelope
	eventScanCount int
	hasNewLeader   bool
	counters       protocol.Counters
	spreadPools    affinity.SpreadSet
	survey         survey
	replicaLookups map[topology.ShardID]replicaLookup
	versionGate    *versionGate
	shardClocks    map[topology.ShardID]ledger.ShardClock
	retirements    retirementTracker
	// lowSpaceDeadlines holds the time at which each shard's last notice with IsSpaceLow expires.
	lowSpaceDeadlines map[topology.ShardID]time.Duration
	// reportedMapVersion is the highest LeaderNotice.MapVersion that the node has received.
	reportedMapVersion uint32
	// servingCluster is the part of config.Cluster up to servingMapVersion, with this node's site in any case.
	servingMapVersion uint32
	servingCluster    *topology.Cluster
	// layoutHashes holds protocol.Packet.LayoutHash by site index.
	layoutHashes            []uint64
	hasLoggedLayoutConflict bool
}

type leader struct {
	*allocator.Allocator
	leadership  *shard.Leadership
	isAnnounced bool
	// copySender is nil until the shard serves, and in a cluster of one site.
	copySender        *offsite.Sender
	remoteCalls       remoteCalls
	nextSpaceNoticeAt time.Duration
	// remotePeers are the shards of other sites that have sent a transfer in this term.
	remotePeers []topology.ShardID
}

// New opens a node's state.
func New(config Config) (*Engine, error) {
	engine := &Engine{config: config, budget: newPacketBudget(len(config.Cluster.Sites)), servingShards: map[int]servingShard{}}
	engine.replicaLookups = map[topology.ShardID]replicaLookup{}
	engine.shardClocks = map[topology.ShardID]ledger.ShardClock{}
	engine.lowSpaceDeadlines = map[topology.ShardID]time.Duration{}
	engine.directory = newDirectory(engine)
	engine.router = newRouter(engine)
	engine.retirements.outdatedPeers = map[topology.NodeID]time.Duration{}
	engine.adoptRecoveries(&topology.Cluster{})
	engine.layoutHashes = hashLayouts(config.Cluster, config.Node.GetSiteIndex())
	engine.updateServingCluster()
	var err error
	if engine.versionGate, err = openVersionGate(config.FS, config.Logger, protocol.SupportedVersions); err != nil {
		return nil, err
	}
	engine.replicas, err = shard.NewReplicaManager(shard.Config{
		Cluster: config.Cluster, Node: config.Node, FS: config.FS, Executor: config.Executor, MachineID: config.MachineID,
		Random: config.Random, Logger: config.Logger, Send: engine.packets.addReplication, Tuning: config.Tuning,
		OpenWatermarks: config.OpenWatermarks, ReadIncarnation: ledger.ReadIncarnation, RankRow: ledger.RankRow,
		Retention: ledger.Retention{}, AreWatermarksRestorable: config.AreWatermarksRestorable, CreationRecords: config.CreationRecords,
	})
	if err != nil {
		return nil, err
	}
	if err := engine.openCopies(); err != nil {
		return nil, errors.Join(err, engine.replicas.Close())
	}
	return engine, nil
}

// GetReplicaManager returns the node's replicas.
func (engine *Engine) GetReplicaManager() *shard.ReplicaManager { return engine.replicas }

// GetAdmissionLimit returns the number of requests in progress at which this node is overloaded. The
// caller should refuse further ones before it spends time on parsing them.
func (engine *Engine) GetAdmissionLimit() int {
	return engine.router.admission.getLimit(engine.now.Monotonic) + engine.router.parkedSlots.GetTotalCount()
}

// Receive handles a packet. The engine keeps its strings and pointers, but not its slices.
func (engine *Engine) Receive(now Time, from topology.NodeID, packet *protocol.Packet) {
	engine.now = now
	if !engine.admitLayout(from, packet) || !engine.versionGate.admitVersion(packet.ClusterVersion) || !engine.admitRecoveries(from, packet) {
		return
	}
	engine.raiseServingMapVersion(packet.ServingMapVersion)
	for _, message := range packet.Replication {
		engine.replicas.Receive(now.Monotonic, from, message)
	}
	for _, notice := range packet.LeaderNotices {
		engine.reportedMapVersion = max(engine.reportedMapVersion, notice.MapVersion)
		engine.directory.recordRoundTrip(notice, packet.EchoedQueryTime)
		engine.directory.handleNotice(notice)
		engine.queryLikelyReplica(notice)
		engine.recordServingShard(notice)
		engine.recordLowSpace(notice)
	}
	for _, shard := range packet.LeaderQueries {
		engine.directory.sendNotice(from, shard)
	}
	if len(packet.LeaderQueries) > 0 {
		engine.packets.getPacket(from).EchoedQueryTime = packet.QueriedAt
		engine.advertiseServingShard(from)
	}
	if packet.EchoedQueryTime != 0 {
		engine.directory.recordQueryResponse(from, now.Monotonic-packet.EchoedQueryTime)
	}
	for index := range packet.Envelopes {
		envelope := &packet.Envelopes[index]
		if !engine.config.Cluster.HasShard(envelope.From) {
			continue
		}
		engine.directory.handleEnvelope(from, envelope)
		if leader := engine.findLeader(envelope.To); leader != nil {
			leader.recordRemotePeer(envelope)
			leader.Receive(now, envelope)
		} else {
			engine.directory.sendNotice(from, envelope.To)
		}
	}
	for _, message := range packet.StatusMessages {
		engine.receiveStatusMessage(from, message)
	}
	for index := range packet.Responses {
		engine.router.handleResponse(from, &packet.Responses[index])
	}
	engine.router.receiveRequests(from, packet.Requests)
	for _, message := range packet.CopyMessages {
		engine.receiveCopyMessage(from, message)
	}
}

// execute runs a request at this node, or redirects it if the node does not serve the shard.
func (engine *Engine) execute(shard topology.ShardID, caller allocator.Caller, request *protocol.Request) {
	switch leader := engine.findLeader(shard); {
	case leader == nil || !leader.IsServing():
		network{engine}.Respond(shard, caller, nil)
	case request.Operation == protocol.OperationReadSite:
		engine.config.ReadSite(*request, engine.makeResponder(shard, caller))
	case leader.GetPhase().IsInheriting():
		leader.Execute(engine.now, caller, request)
	case request.Operation == protocol.OperationReadEvents:
		engine.readEvents(leader, caller, request.Query)
	case request.Operation == protocol.OperationVerifyRaise:
		verifyRaise(leader.leadership, request, engine.makeResponder(shard, caller))
	case isBackupRead(request):
		engine.readForBackup(leader, caller, request.Query.Recovery)
	case request.IsRemote && leader.remoteCalls.isDeferred[caller]: // A repeat.
	default:
		leader.Execute(engine.now, caller, request)
	}
}

func (engine *Engine) makeResponder(shard topology.ShardID, caller allocator.Caller) func(*protocol.Response) {
	return func(response *protocol.Response) { network{engine}.Respond(shard, caller, response) }
}

// Advance does all the work that is due and sends the resulting packets. An error is fatal.
func (engine *Engine) Advance(now Time) error {
	engine.now = now
	if err := engine.advanceReplicas(); err != nil {
		return err
	}
	for hasWork := true; hasWork; {
		engine.hasNewLeader = false
		engine.directory.advance()
		engine.router.advance()
		if err := engine.advanceLeaders(); err != nil {
			return err
		}
		if err := engine.advanceReplicas(); err != nil {
			return err
		}
		hasWork = engine.hasNewLeader || len(engine.localEnvelopes) > 0 || len(engine.router.readyCalls) > 0
	}
	engine.router.reportPartialGroups()
	engine.copies.Advance(now.Monotonic)
	engine.packets.flush(engine.sendVersionedPacket)
	return engine.versionGate.err
}

func (engine *Engine) advanceLeaders() error {
	envelopes := engine.localEnvelopes
	engine.localEnvelopes = nil
	for _, envelope := range envelopes {
		if leader := engine.findLeader(envelope.To); leader != nil {
			leader.Receive(engine.now, envelope)
		}
	}
	for _, leader := range engine.leaders {
		engine.haltOnDivergedCopy(leader)
		if err := leader.Advance(engine.now); err != nil {
			return err
		}
		if leader.IsServing() && !leader.isAnnounced {
			leader.isAnnounced = true
			engine.raiseServingMapVersion(engine.config.Cluster.GetShardMapVersion(leader.leadership.GetShard()))
			engine.directory.announceLeadership(leader.leadership.GetShard())
		}
		engine.announceLowSpace(leader)
		engine.advanceCopySender(leader)
		engine.releaseRemoteResponses(leader)
	}
	return nil
}

// advanceReplicas runs the replicas, then starts and stops allocators to match their leaderships.
func (engine *Engine) advanceReplicas() error {
	if err := engine.replicas.Advance(engine.now.Monotonic); err != nil {
		return err
	}
	for shard, rows := range engine.replicas.RangeChangedRowTables {
		clock := engine.shardClocks[shard]
		clock.ObserveRows(engine.now.Monotonic, rows)
		engine.shardClocks[shard] = clock
	}
	leaderships := engine.replicas.GetLeaderships()
	hasEnded := func(leader *leader) bool { return !slices.Contains(leaderships, leader.leadership) }
	for _, leader := range engine.leaders {
		if hasEnded(leader) {
			leader.Stop()
			engine.redirectRemoteCalls(leader)
		}
	}
	engine.leaders = slices.DeleteFunc(engine.leaders, hasEnded)
	for _, leadership := range leaderships {
		if engine.findLeader(leadership.GetShard()) != nil {
			continue
		}
		started, err := allocator.New(engine.now, allocator.Config{
			Cluster: engine.config.Cluster, Log: leadership, Records: leadership, RecordLog: leadership, Network: network{engine}, ShardClock: engine.shardClocks[leadership.GetShard()],
			Random: engine.config.Random, Logger: engine.config.Logger, Counters: &engine.counters, ServingMapVersion: engine.servingMapVersion,
		})
		if err != nil {
			return err
		}
		engine.leaders = append(engine.leaders, &leader{Allocator: started, leadership: leadership, remoteCalls: remoteCalls{isDeferred: map[allocator.Caller]bool{}}})
		engine.hasNewLeader = true
	}
	return nil
}

func (engine *Engine) findLeader(shard topology.ShardID) *leader {
	for _, leader := range engine.leaders {
		if leader.leadership.GetShard() == shard {
			return leader
		}
	}
	return nil
}

// GetNextDeadline returns when Advance must next be called, if no event comes first.
func (engine *Engine) GetNextDeadline() time.Duration {
	earliest := min(engine.replicas.GetNextDeadline(), engine.directory.rounds.GetEarliest(), engine.router.scanAt, engine.copies.GetNextDeadline())
	for _, leader := range engine.leaders {
		earliest = min(earliest, leader.GetNextDeadline(), leader.remoteCalls.getNextDeadline())
		if leader.copySender != nil {
			earliest = min(earliest, leader.copySender.GetNextDeadline())
		}
	}
	return earliest
}
