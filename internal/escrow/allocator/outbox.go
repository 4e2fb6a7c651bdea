package allocator

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

type pendingResponse struct {
	caller   Caller
	response protocol.Response
}

// output is what may leave once the log has committed batchCount batches.
type output struct {
	batchCount uint64
	// proposedAt is no later than the proposal of that batch.
	proposedAt time.Duration
	responses  []pendingResponse
	envelopes  []*protocol.Envelope
	// queuedAt is when the first of envelopes was added, or deadline.Never.
	queuedAt time.Duration
}

// outbox is the only way out of an Allocator. It enforces the rule that nothing uncommitted is
// visible (assumption 2 of spec/conservation.md).
type outbox struct {
	Config
	protocol.FailureDetector
	ledger *ledger.Ledger

	immediate     envelopeSet
	durable       envelopeSet
	openResponses []pendingResponse
	// openItemCount counts openResponses and the messages in durable.
	openItemCount int
	// queuedAt is that of the open output.
	queuedAt time.Duration
	// flushedAt is the time of the last flush, and emittedDelay how long the last emitted envelopes had waited.
	flushedAt, emittedDelay time.Duration
	// needsNewEntry makes the open output wait for a batch even if nothing was written.
	needsNewEntry  bool
	sealed         []output
	spareResponses [][]pendingResponse
	// These are the output.proposedAt of the last proposed batch, and of the last emitted one.
	lastProposedAt, emittedProposedAt time.Duration
}

// envelopeSet holds one envelope per destination, in order of first use.
type envelopeSet struct {
	envelopes []*protocol.Envelope
	byShard   map[topology.ShardID]*protocol.Envelope
}

func (set *envelopeSet) getEnvelope(to topology.ShardID) *protocol.Envelope {
	envelope := set.byShard[to]
	if envelope == nil {
		envelope = &protocol.Envelope{To: to}
		set.byShard[to] = envelope
		set.envelopes = append(set.envelopes, envelope)
	}
	return envelope
}

func (set *envelopeSet) takeEnvelopes() []*protocol.Envelope {
	envelopes := set.envelopes
	for _, envelope := range envelopes {
		delete(set.byShard, envelope.To)
	}
	set.envelopes = nil
	return envelopes
}

func newOutbox(config Config, ledger *ledger.Ledger) *outbox {
	outbox := &outbox{
		Config: config, FailureDetector: config.Network, ledger: ledger, queuedAt: deadline.Never, lastProposedAt: -time.Hour, emittedProposedAt: -time.Hour,
	}
	outbox.immediate.byShard = map[topology.ShardID]*protocol.Envelope{}
	outbox.durable.byShard = map[topology.ShardID]*protocol.Envelope{}
	return outbox
}

// GetEnvelope implements protocol.Peers.
func (outbox *outbox) GetEnvelope(to topology.ShardID) *protocol.Envelope {
	return outbox.immediate.getEnvelope(to)
}

// GetDurableEnvelope implements protocol.Peers.
func (outbox *outbox) GetDurableEnvelope(to topology.ShardID) *protocol.Envelope {
	outbox.openItemCount++
	return outbox.durable.getEnvelope(to)
}

// RequireNewEntry makes the open output wait for an entry appended from now on. Its commit proves
// that no newer leader existed when the output was computed.
func (outbox *outbox) RequireNewEntry() { outbox.needsNewEntry = true }

// GetWriteBatch implements lease.Log.
func (outbox *outbox) GetWriteBatch() uint64 {
	if outbox.needsBatch() {
		return outbox.Log.GetProposedCount() + 1
	}
	return outbox.Log.GetProposedCount()
}

// GetCommittedBatch implements lease.Log.
func (outbox *outbox) GetCommittedBatch() uint64 { return outbox.Log.GetCommittedCount() }

// GetConfirmationTime implements lease.Log.
func (outbox *outbox) GetConfirmationTime() time.Duration {
	proposedAt := outbox.emittedProposedAt
	for index := 0; index < len(outbox.sealed) && outbox.sealed[index].batchCount <= outbox.Log.GetCommittedCount(); index++ {
		proposedAt = outbox.sealed[index].proposedAt
	}
	return proposedAt
}

func (outbox *outbox) addResponse(caller Caller, response *protocol.Response) {
	outbox.openResponses = append(outbox.openResponses, pendingResponse{caller, *response})
	outbox.openItemCount++
	// A retryable code claims nothing. During a cut, retries would otherwise fill the log. A page of changes states its own age.
	if !response.Code.IsRetryable() && (response.Report == nil || response.Report.Changes == nil) {
		outbox.RequireNewEntry()
	}
}

func (outbox *outbox) needsBatch() bool {
	return outbox.needsNewEntry || outbox.ledger.HasUnflushedRows() || outbox.Log.GetOpenBatchSize() > 0
}

func (outbox *outbox) flush(now time.Duration) {
	if failpoint.IsEnabled("response_before_commit") {
		for _, open := range outbox.openResponses {
			outbox.Network.Respond(outbox.Log.GetShard(), open.caller, &open.response)
		}
		outbox.openResponses = nil
	}
	outbox.sendEnvelopes(outbox.immediate.takeEnvelopes())
	if outbox.flushedAt = now; len(outbox.durable.envelopes) > 0 {
		outbox.queuedAt = min(outbox.queuedAt, now)
	}
	needsBatch := outbox.needsBatch()
	switch {
	case needsBatch && outbox.Log.CanPropose():
		outbox.ledger.Flush()
		outbox.Log.Propose()
		outbox.needsNewEntry, outbox.lastProposedAt = false, now
		outbox.sealOpenOutput()
	case !needsBatch && len(outbox.durable.envelopes)+len(outbox.openResponses) > 0:
		outbox.sealOpenOutput()
	case outbox.ledger.CountUnflushedPools() >= maxUnflushedPools:
		outbox.ledger.Flush()
	}
	outbox.emitCommitted()
}

func (outbox *outbox) sealOpenOutput() {
	outbox.sealed = append(outbox.sealed, output{
		outbox.Log.GetProposedCount(), outbox.lastProposedAt, outbox.openResponses, outbox.durable.takeEnvelopes(), outbox.queuedAt,
	})
	outbox.openResponses, outbox.openItemCount, outbox.queuedAt = nil, 0, deadline.Never
	if lastIndex := len(outbox.spareResponses) - 1; lastIndex >= 0 {
		outbox.openResponses, outbox.spareResponses = outbox.spareResponses[lastIndex], outbox.spareResponses[:lastIndex]
	}
}

func (outbox *outbox) emitCommitted() {
	shard, emittedCount := outbox.Log.GetShard(), 0
	for _, output := range outbox.sealed {
		if output.batchCount > outbox.Log.GetCommittedCount() {
			break
		}
		for index := range output.responses {
			outbox.Network.Respond(shard, output.responses[index].caller, &output.responses[index].response)
		}
		if outbox.sendEnvelopes(output.envelopes); len(output.envelopes) > 0 {
			outbox.emittedDelay = getSignificantDelay(outbox.flushedAt, output.queuedAt)
		}
		if cap(output.responses) > 0 {
			clear(output.responses)
			outbox.spareResponses = append(outbox.spareResponses, output.responses[:0])
		}
		outbox.emittedProposedAt = output.proposedAt
		emittedCount++
	}
	outbox.sealed = slices.Delete(outbox.sealed, 0, emittedCount)
}

func (outbox *outbox) sendEnvelopes(envelopes []*protocol.Envelope) {
	for _, envelope := range envelopes {
		envelope.From, envelope.Term = outbox.Log.GetShard(), outbox.Log.GetTerm()
		envelope.Incarnation, envelope.ToRecoveryNumber = outbox.ledger.GetIdentity().Incarnation, outbox.ledger.GetRecoveryNumber(envelope.To)
		outbox.Network.SendEnvelope(envelope)
	}
}

// sendStreamPacket sends at once. The packet has nothing uncommitted that its receiver may rely on.
func (outbox *outbox) sendStreamPacket(to topology.ShardID, packet *protocol.StreamPacket) {
	outbox.sendEnvelopes([]*protocol.Envelope{{To: to, Stream: packet}})
}

func (outbox *outbox) redirectAll() {
	outbox.sealOpenOutput()
	for _, output := range outbox.sealed {
		for index := range output.responses {
			failpoint.Count("uncommitted_response_dropped")
			outbox.Network.Respond(outbox.Log.GetShard(), output.responses[index].caller, nil)
		}
	}
	outbox.sealed = nil
}
