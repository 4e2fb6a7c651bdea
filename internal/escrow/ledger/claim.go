package ledger

import (
	"bytes"
	"encoding/binary"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// The steps of "Raises" in spec/adjustments.md.

// GetClaim returns, at an id's home, the number of its current or next claim.
func (ledger *Ledger) GetClaim(id string) (claim uint32, err error) {
	value, found, err := ledger.store.GetRecord(unclaimRecordPrefix + id)
	if found {
		claim, _, err = msgp.ReadUint32Bytes(value)
	}
	return claim, err
}

// Unclaim makes an id unused. The origin must have rejected claim, the id's current one.
func (ledger *Ledger) Unclaim(id string, claim uint32) {
	ledger.store.PutRecord(unclaimRecordPrefix+id, msgp.AppendUint32(nil, claim+1))
	ledger.store.PutRecord(id, nil)
}

// GetIncreaseDecision returns what this shard, as an origin, decided for a claim.
func (ledger *Ledger) GetIncreaseDecision(id string, claim uint32) (isApplied, found bool, err error) {
	value, found, err := ledger.getRecordBody(GetIncreaseKey(id, claim))
	return found && len(value) == 0, found, err
}

// IncreaseLimit raises the limit for an undecided claim.
func (pool *Pool) IncreaseLimit(id string, claim uint32, units int64) {
	pool.AdjustAtOrigin(units)
	pool.SaveLimitRecord()
	cause := change{eventType: protocol.EventAdjusted, id: id, pool: pool.Name, units: units}
	pool.ledger.putDependentRecord(GetIncreaseKey(id, claim), &Record{Pool: pool.Name, IsAdjustment: true}, cause, nil)
}

// RejectIncrease ensures that a claim that has not been applied never is.
func (ledger *Ledger) RejectIncrease(id string, claim uint32) {
	ledger.store.PutRecord(GetIncreaseKey(id, claim), msgp.AppendBool(nil, false))
}

// GetIncreaseKey returns the key of an origin's decision on a claim.
func GetIncreaseKey(id string, claim uint32) string {
	if claim == 0 {
		return increaseRecordPrefix + id
	}
	return increaseRecordPrefix + id + string(binary.BigEndian.AppendUint32([]byte{0}, claim))
}

// MintedRaise is a raise that an origin has applied, with the offset of its record.
type MintedRaise struct {
	// Request is the first step, with the Query.Claim of the second.
	Request protocol.Request
	Offset  int64
}

// MintedRaises is in the order of the record log. Filling it needs no event loop.
type MintedRaises []MintedRaise

// AddRecord gives no pool and no units to a raise whose record lacks them: one of formats 1 to 5, or one that was imported after its pool's deletion.
func (raises *MintedRaises) AddRecord(stored recordlog.Record) error {
	key, isDecision := bytes.CutPrefix(stored.Key, []byte(increaseRecordPrefix))
	if !isDecision {
		return nil
	}
	header, rejection, err := splitRecord(stored.Value)
	if err != nil || len(rejection) > 0 {
		return err
	}
	id, claim, hasClaim := bytes.Cut(key, []byte{0})
	request := protocol.Request{Operation: protocol.OperationAdjust, ID: string(id), Query: &protocol.Query{}}
	if hasClaim {
		request.Query.Claim = binary.BigEndian.Uint32(claim)
	}
	if pool, units, _ := decodeHeaderPool(header.pools); header.eventType == protocol.EventAdjusted && units > 0 {
		request.Pool, request.Quantity = string(pool), units
	}
	*raises = append(*raises, MintedRaise{Request: request, Offset: stored.Offset})
	return nil
}
