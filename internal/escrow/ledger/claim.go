package ledger

import (
	"encoding/binary"

	"github.com/tinylib/msgp/msgp"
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

// GetMintDecision returns what this shard, as an origin, decided for a claim.
func (ledger *Ledger) GetMintDecision(id string, claim uint32) (isMinted, found bool, err error) {
	value, found, err := ledger.store.GetRecord(getMintKey(id, claim))
	return found && len(value) == 0, found, err
}

// Mint raises the limit for an undecided claim.
func (pool *Pool) Mint(id string, claim uint32, units int64) {
	pool.AdjustAtOrigin(units)
	pool.ledger.store.PutRecord(getMintKey(id, claim), nil)
}

// RejectMint ensures that a claim that has not been minted never is.
func (ledger *Ledger) RejectMint(id string, claim uint32) {
	ledger.store.PutRecord(getMintKey(id, claim), msgp.AppendBool(nil, false))
}

func getMintKey(id string, claim uint32) string {
	if claim == 0 {
		return mintRecordPrefix + id
	}
	return mintRecordPrefix + id + string(binary.BigEndian.AppendUint32([]byte{0}, claim))
}
