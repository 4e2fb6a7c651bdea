package shard

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// recentWriteCount is the number of acknowledged writes that each new leader is checked for.
const recentWriteCount = 50

const incarnationKey = "incarnation"

func readTestIncarnation(getRow func(string) (string, bool)) (uint64, bool) {
	value, _ := getRow(incarnationKey)
	incarnation, _ := strconv.ParseUint(value, 10, 64)
	return incarnation, incarnation != 0
}

// model numbers every write of a test, and checks that acknowledged writes survive, that a term has one
// leader, and that replicas at the same index have the same state.
type model struct {
	t          testing.TB
	shards     map[topology.ShardID]*shardModel
	writeCount int
	// isDivergenceAllowed is set once an operator has vouched for a disk that lacks committed batches.
	isDivergenceAllowed bool
	// checkedIndexes avoids hashing a replica whose state has not changed.
	checkedIndexes map[*replica]uint64
}

type shardModel struct {
	t                testing.TB
	acknowledged     []write
	lastAcknowledged int
	leaderTerms      map[uint64]bool
	stateHashes      map[uint64]uint64
	// deleted is the latest deletion that has been proposed.
	deleted testFilter
}

type write struct {
	number int
	term   uint64
	// batchNumber is that of the batch that holds the write.
	batchNumber uint64
}

func (w write) getKey() string   { return "id-" + strconv.Itoa(w.number) }
func (w write) getValue() []byte { return bytes.Repeat([]byte{byte(w.number)}, w.number%200) }

func newModel(t testing.TB) *model {
	return &model{t: t, shards: map[topology.ShardID]*shardModel{}, checkedIndexes: map[*replica]uint64{}}
}

func (m *model) getShard(shard topology.ShardID) *shardModel {
	if m.shards[shard] == nil {
		m.shards[shard] = &shardModel{t: m.t, leaderTerms: map[uint64]bool{}, stateHashes: map[uint64]uint64{}}
	}
	return m.shards[shard]
}

// checkRecords looks up the writes, from firstIndex on, that were acknowledged before term.
func (m *shardModel) checkRecords(getRecord func(string) ([]byte, bool, error), term uint64, firstIndex int) {
	for _, expected := range m.acknowledged[max(firstIndex, 0):] {
		value, found, err := getRecord(expected.getKey())
		if err == nil && expected.term < term && !m.deleted.includesWrite(expected.number) && (!found || !bytes.Equal(value, expected.getValue())) {
			m.t.Fatalf("acknowledged write=%+v is lost in term=%d: found=%t", expected, term, found)
		}
	}
}

func (m *model) checkReplicas(manager *ReplicaManager) {
	for _, r := range manager.replicas {
		index := r.state.applied.Index
		if m.isDivergenceAllowed || r.recovery.Phase > recovery.PhaseActive || m.checkedIndexes[r] == index {
			continue
		}
		m.checkedIndexes[r] = index
		rows := xxhash.Sum64(r.state.rows.encode())
		stateHash := xxhash.Sum64(appendEncoding(nil, &image{
			Applied: r.state.applied, Membership: r.state.membership, RecordLength: r.state.recordLength, RecordChecksum: uint32(rows),
		}))
		hashes := m.getShard(r.shard).stateHashes
		if expected, found := hashes[index]; found && expected != stateHash {
			m.t.Fatalf("shard=%d on node=%d differs from another replica at index=%d", r.shard, manager.config.Node, index)
		}
		hashes[index] = stateHash
	}
}

// writer uses one Leadership as the engine would.
type writer struct {
	model      *model
	leadership *Leadership
	pending    []write
}

// runWriters returns a writer for each Leadership of manager, after acknowledging and proposing its writes.
func (m *model) runWriters(manager *ReplicaManager, previous []*writer) (writers []*writer) {
	for _, leadership := range manager.GetLeaderships() {
		shard := m.getShard(leadership.GetShard())
		current := &writer{model: m, leadership: leadership}
		if index := slices.IndexFunc(previous, func(w *writer) bool { return w.leadership == leadership }); index >= 0 {
			current = previous[index]
		} else {
			if shard.leaderTerms[leadership.GetTerm()] {
				m.t.Fatalf("shard=%d has a second leader in term=%d", leadership.GetShard(), leadership.GetTerm())
			}
			shard.leaderTerms[leadership.GetTerm()] = true
			shard.checkRecords(leadership.GetRecord, leadership.GetTerm(), len(shard.acknowledged)-recentWriteCount)
			if _, found := leadership.replica.state.rows.Get(incarnationKey); !found {
				leadership.PutRow(incarnationKey, strconv.AppendUint(nil, manager.config.Random.Uint64()|1, 10))
			}
		}
		for len(current.pending) > 0 && current.pending[0].batchNumber <= leadership.GetCommittedCount() {
			shard.acknowledged = append(shard.acknowledged, current.pending[0])
			shard.lastAcknowledged = max(shard.lastAcknowledged, current.pending[0].number)
			current.pending = current.pending[1:]
		}
		if leadership.GetOpenBatchSize() > 0 && leadership.CanPropose() {
			leadership.Propose()
		}
		writers = append(writers, current)
	}
	return writers
}

func (w *writer) write(random *rand.Rand) {
	w.model.writeCount++
	added := write{number: w.model.writeCount, term: w.leadership.GetTerm(), batchNumber: w.leadership.GetProposedCount() + 1}
	w.pending = append(w.pending, added)
	w.leadership.PutRecord(added.getKey(), added.getValue())
	w.leadership.PutRow(fmt.Sprint("row-", random.IntN(60)), added.getValue())
	w.leadership.DeleteRow(fmt.Sprint("row-", random.IntN(200)))

	expected := w.pending[random.IntN(len(w.pending))]
	w.leadership.MayHaveRecord("", expected.getKey()) // GetRecord then relies on this lookup.
	if value, _, err := w.leadership.GetRecord(expected.getKey()); err == nil && !bytes.Equal(value, expected.getValue()) {
		w.model.t.Fatalf("the leader does not read its own write=%+v", expected)
	}
}
