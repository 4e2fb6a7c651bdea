package ledger

import (
	"cmp"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// The creations and adjustments of "Import" in spec/settlement.md.

// maxLostClaims bounds the search for a raise's decision under a claim number that its home has lost.
const maxLostClaims = 16

// HasCreation reports whether this shard, as the origin, has a record of the pool's creation.
func (ledger *Ledger) HasCreation(pool string) (found bool, err error) {
	_, found, err = ledger.store.GetRecord(limitRecordPrefix + pool)
	return found, err
}

func (current *importer) importCreation(request *protocol.Request) error {
	if found, err := current.HasCreation(request.Pool); found || err != nil {
		return err
	}
	current.result.IsChanged = true
	current.changePools([]Item{{Pool: request.Pool}}, func() {
		pool := current.AddPool(request.Pool, request.Quantity)
		pool.AdjustLimit(request.Quantity)
		pool.SaveLimitRecord()
		pool.SaveCreationEvent()
		if current.getAssumedSale().RecoveryNumber < current.GetRecoveryNumber(current.placement.Shard) { // The sale is inherited, so it preceded the creation.
			pool.MarkAsLaterPool()
		}
	})
	current.putPoolRecord(importedLimitRecordPrefix+request.Pool, request.Pool, nil)
	return nil
}

func getImportedClaim(request *protocol.Request) uint32 {
	return cmp.Or(request.Query, &protocol.Query{}).Claim
}

// importClaimNumber ends the claims below claim. Their rejection was the condition for making it.
func (current *importer) importClaimNumber(claim uint32) (err error) {
	current.result.Claim, err = current.GetClaim(current.id)
	if err == nil && claim > current.result.Claim && (!current.found || current.record.IsAdjustment && current.record.Quantity > 0) {
		current.Unclaim(current.id, claim-1)
		current.result.Claim, current.found = claim, false
	}
	return err
}

func (current *importer) importMint(request *protocol.Request) error {
	current.result.Claim = getImportedClaim(request)
	for claim := range current.result.Claim + maxLostClaims {
		switch isApplied, found, err := current.GetIncreaseDecision(request.ID, claim); {
		case err != nil:
			return err
		case isApplied:
			current.result.Claim = claim
			if isCounted, err := current.isMintInLimit(request, claim); isCounted || err != nil {
				return err
			}
			return current.mintRaise(request)
		case found:
			current.result.Claim = max(current.result.Claim, claim+1)
		}
	}
	return current.mintRaise(request)
}

func (current *importer) mintRaise(request *protocol.Request) error {
	mayBeLost, err := current.openPool(request.Pool).MayHaveLostMint(cmp.Or(request.Query, &protocol.Query{}).ClaimedAfterRecovery)
	current.result.IsChanged = true
	current.changePools([]Item{{Pool: request.Pool}}, func() {
		pool := current.GetPool(request.Pool)
		pool.IncreaseLimit(request.ID, current.result.Claim, request.Quantity)
		if units := takeUnlistedUnits(current.listedOperatorItems, pool.Name, request.Quantity); mayBeLost && units > 0 && !pool.IsDeleted() {
			current.result.OperatorGrants = []protocol.OperatorGrant{pool.grantToOperator(request, "", units)}
		}
	})
	return err
}

// isMintInLimit reports false for a mint of formats 1 to 5 in a log that ends before UpgradeRecords. Only a row had its units.
func (current *importer) isMintInLimit(request *protocol.Request, claim uint32) (bool, error) {
	header, _, _, err := current.readRecord(GetIncreaseKey(request.ID, claim))
	if header.isPresent || err != nil {
		return true, err
	}
	hasCreation, err := current.HasCreation(request.Pool)
	if !hasCreation || err != nil {
		return false, err
	}
	_, isImported, err := current.getRecordBody(importedLimitRecordPrefix + request.Pool)
	return !isImported, err
}

// importAdjustment saves a decrease, or the claim of a raise.
func (current *importer) importAdjustment(request *protocol.Request) error {
	record, outcome := &current.record, current.imported.State.Outcome
	if current.found && !record.IsAdjustment {
		if err := current.rejectOtherRequest(); err != nil && request.Pool != "" {
			return err
		}
	}
	if err := current.importClaimNumber(getImportedClaim(request)); err != nil {
		return err
	}
	defer func() { current.result.ClaimedAfterRecovery = record.GetClaimedAfterRecovery() }()
	switch {
	case current.found && request.Pool != "" && (!record.MatchesRequest(request) || record.Outcome != outcome):
		return errOtherRequest
	case current.found:
		return nil
	case request.Pool == "":
		return current.protectBareMint()
	}
	*record, current.found, current.result.IsChanged = NewRecord(request), true, true
	switch record.Outcome = outcome; {
	case outcome != protocol.OutcomeGranted:
		current.PutRecord(current.id, record)
	case record.Quantity > 0:
		current.dateLostClaim()
		current.PutRecord(current.id, record)
	default:
		if !current.isPoolDeleted([]byte(record.Pool)) {
			current.changeRecord(func() { current.GetPool(record.Pool).decreaseLimit(current.placement, -record.Quantity) })
		}
		current.SaveDecrease(current.id, record)
	}
	return nil
}

// protectBareMint refuses each cancel of a raise whose parameters formats 1 to 5 did not save. A repeat of the raise then
// finds the mint, and neither a cancel nor a grant can take the id.
func (current *importer) protectBareMint() error {
	for _, ifHeld := range []bool{false, true} {
		cancel := protocol.Request{Operation: protocol.OperationCancel, ID: current.id, IfHeld: ifHeld}
		saved, _, err := current.GetRefusal(&cancel)
		if err != nil {
			return err
		}
		current.SaveRefusal(&cancel, Result{Code: protocol.CodeIDConflict})
		current.result.IsChanged = saved.Code == 0
	}
	return nil
}
