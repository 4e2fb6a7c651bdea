package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// "Import" in spec/settlement.md.

// maxLostClaims bounds the search for a raise's decision under a claim number that its home has lost.
const maxLostClaims = 16

// conflictError says why a call contradicts the records.
type conflictError string

func (conflict conflictError) Error() string { return string(conflict) }

const (
	errOtherOutcome conflictError = "the id was decided with other parameters or another outcome"
	errMissingGrant conflictError = "neither the shard nor the file has the grant; add its line, or remove this one if its pool was deleted"
)

// scratchStore discards its rows, and keeps its records to itself.
type scratchStore struct {
	Store
	records map[string][]byte
}

func (*scratchStore) PutRow(string, []byte) {}
func (*scratchStore) DeleteRow(string)      {}

func (store *scratchStore) PutRecord(key string, value []byte) {
	store.records[key] = slices.Clone(value)
}

func (store *scratchStore) GetRecord(key string) (value []byte, found bool, err error) {
	if value, found = store.records[key]; found {
		return value, true, nil
	}
	return store.Store.GetRecord(key)
}

// NewScratch returns a Ledger on the committed rows whose changes are never saved.
func (ledger *Ledger) NewScratch() (*Ledger, error) {
	scratch, err := Load(&scratchStore{ledger.store, map[string][]byte{}})
	if err == nil {
		scratch.wallMillis, scratch.clock = ledger.wallMillis, ledger.clock
	}
	return scratch, err
}

// importer applies the calls on one id.
type importer struct {
	*Ledger
	placement Placement
	id        string
	record    Record
	found     bool
	result    protocol.ImportResult
	imported  *protocol.Import
	// pendingRemovals holds, by id, the item units of the amendments whose additions are saved.
	pendingRemovals map[string][]int64
	// isApplied is parallel to the calls.
	isApplied []bool
	// reportedQuantities has the largest quantity that a response shows for each pool.
	reportedQuantities map[string]int64
	// earlierPools are those of an erased record that the import replaces.
	earlierPools []string
	// firstExchangeLine is that of the first saved amendment with a live pool, if a compaction may have dropped the results of earlier calls.
	firstExchangeLine int
	// hasScopedClosure says that another scope had closed the id before its grant.
	hasScopedClosure bool
	// mayHaveForeignCalls says that a token which has no access to the grant may have used its id.
	mayHaveForeignCalls bool
	// callIndex is that of the call that an error concerns.
	callIndex int
}

// ApplyImport saves the calls that the records lack. It changes neither free units nor counts. After a conflict some
// calls may be saved, so the caller must first try it on a scratch Ledger.
func (ledger *Ledger) ApplyImport(placement Placement, imported *protocol.Import, earliestWallMillis int64) (protocol.ImportResult, error) {
	current := importer{
		Ledger: ledger, placement: placement, id: imported.ID, imported: imported,
		pendingRemovals: map[string][]int64{}, isApplied: make([]bool, len(imported.Calls)), reportedQuantities: findReportedQuantities(imported.Calls),
	}
	steps := []func() error{current.loadRecord, current.applyDecisions, current.applyEdits, current.verifyResponses, current.markReuse, current.saveAssumedSale, current.saveLostEventMarkers}
	if imported.IsProbe {
		steps = []func() error{current.probeUses}
	}
	for _, runStep := range steps {
		if err := runStep(); err != nil {
			return makeConflictResult(err, current.callIndex)
		}
	}
	if !imported.IsProbe && current.record.State == protocol.StateHeld {
		current.resolveHold(imported.HoldAction, cmp.Or(earliestWallMillis, ledger.wallMillis))
	}
	current.result.ClaimedAfterRecovery = current.record.GetClaimedAfterRecovery()
	return current.result, nil
}

func (current *importer) applyDecisions() (err error) {
	calls := current.imported.Calls
	for index := 0; err == nil && index < len(calls) && calls[index].IsDecision(); index++ {
		err = current.applyCallAt(index, &calls[index])
	}
	return err
}

// applyEdits applies the calls that follow the decision.
func (current *importer) applyEdits() (err error) {
	if current.record.Outcome == protocol.OutcomeGranted && !current.record.IsAdjustment {
		if err = current.skipCallsOnClosedID(); err != nil {
			return err
		}
		if err = current.skipAnsweredAttempts(); err != nil {
			return err
		}
		if err = current.applyLostCalls(); err != nil {
			return err
		}
	}
	calls := current.imported.Calls
	for first := 0; err == nil && first < len(calls); {
		// The acknowledged calls come first, and have applied each unanswered one that their responses need.
		if current.isApplied[first] || current.mayBeForeignReturn(&calls[first]) {
			first++
			continue
		}
		index := current.selectNextCall(calls, current.isApplied, first)
		err = current.applyCallAt(index, &calls[index])
	}
	if err == nil {
		current.applyReportedState()
	}
	return err
}

// applyCallAt takes the call at index, or a copy with the response that the other calls prove.
func (current *importer) applyCallAt(index int, call *protocol.ImportedCall) error {
	current.isApplied[index], current.callIndex = true, index
	isAdded, err := current.applyCall(call)
	if isAdded {
		current.result.AddedCount++
	}
	if _, isConflict := errors.AsType[conflictError](err); isConflict && isOptionalRelease(call) {
		return nil
	}
	return err
}

func makeConflictResult(err error, callIndex int) (protocol.ImportResult, error) {
	if conflict, isConflict := errors.AsType[conflictError](err); isConflict {
		return protocol.ImportResult{Conflict: string(conflict), CallIndex: callIndex}, nil
	}
	return protocol.ImportResult{}, err
}

// selectNextCall returns first, unless that releases all that remains and has reported fewer units than the record has.
// A release or a cancel without a response then preceded it, and would find too few units afterwards. So did a cancel that shows no expiry.
func (current *importer) selectNextCall(calls []protocol.ImportedCall, isApplied []bool, first int) int {
	call := &calls[first]
	if call.Request.Operation != protocol.OperationRelease || call.Request.Quantity != 0 || call.Response == nil || call.IsUncertain() ||
		current.hasScopedClosure && call.Response.Released == 0 {
		return first
	}
	pool, remaining, _ := current.record.SelectReleasedItem(&call.Request)
	next := first
	for index := first + 1; index < len(calls) && remaining > call.Response.Released; index++ {
		request := &calls[index].Request
		switch {
		case isApplied[index]:
		case !calls[index].IsUncertain():
			if response := calls[index].Response; request.Operation == protocol.OperationCancel && call.Response.Released == 0 && pool == "" &&
				response != nil && response.Grant.State == protocol.StateReleased {
				next = index
			}
		case request.Operation == protocol.OperationRelease && (pool == "" || request.Pool == pool) && cmp.Or(request.Quantity, remaining) <= remaining-call.Response.Released:
			return index
		case request.Operation == protocol.OperationCancel && call.Response.Released == 0 && !current.result.HasUnknownExpiry:
			next = index
		}
	}
	return next
}

// isOptionalRelease reports whether call is a release, a cancel or an amendment that is not known to have returned a unit.
func isOptionalRelease(call *protocol.ImportedCall) bool {
	operation := call.Request.Operation
	return (operation == protocol.OperationCancel || operation == protocol.OperationAmend) && call.IsUncertain() ||
		operation == protocol.OperationRelease && call.Response != nil && call.Response.Released == 0
}

// changePools is changeQuarantine for several pools, and adds the effect to the result.
func (current *importer) changePools(items []Item, change func()) {
	if len(items) == 0 {
		change()
		return
	}
	pool := current.openPool(items[0].Pool)
	if ancestors := current.getAncestors(pool.Name); len(ancestors) > 0 {
		pool.MergeSale(&protocol.Sale{Ancestors: ancestors})
	}
	previousUnits := pool.row.RetiredUnits
	pool.changeQuarantine(func() { current.changePools(items[1:], change) })
	results := &current.result.Items
	index := slices.IndexFunc(*results, func(item protocol.Item) bool { return item.Pool == pool.Name })
	if index < 0 {
		index, *results = len(*results), append(*results, protocol.Item{Pool: pool.Name})
		current.result.ReturnedItems = append(current.result.ReturnedItems, protocol.Item{Pool: pool.Name})
	}
	item, _ := current.record.FindItem(pool.Name)
	(*results)[index].Quantity += pool.row.RetiredUnits - previousUnits
	(*results)[index].Remaining = item.Remaining
	current.result.ReturnedItems[index].Quantity += max(0, pool.row.RetiredUnits-previousUnits)
}

// getAncestors includes those that the shard does not know yet.
func (current *importer) getAncestors(pool string) []string {
	for _, lineage := range current.imported.Lineages {
		if index := slices.Index(lineage, pool); index >= 0 {
			return lineage[index+1:]
		}
	}
	return current.GetAncestors(pool)
}

func (current *importer) changeRecord(change func()) {
	current.changePools(slices.Collect(current.record.RangeItems), change)
}

func (current *importer) applyCall(call *protocol.ImportedCall) (isAdded bool, err error) {
	switch request, operation := &call.Request, call.Request.Operation; {
	case slices.ContainsFunc(request.ListItems(), func(item protocol.Item) bool {
		return max(item.Quantity, -item.Quantity) > protocol.MaxUnits || item.Quantity < 0 && operation != protocol.OperationAdjust && operation != protocol.OperationAmend
	}):
		return false, conflictError("the quantity is out of range")
	case operation == protocol.OperationCreatePool:
		return current.importCreation(request)
	case operation == protocol.OperationIncreaseLimit:
		return current.importIncrease(request)
	case call.GetRefusingState() != protocol.StateNone: // See applyReportedState.
		return false, nil
	case call.IsClosure():
		return current.importClosure(call)
	case operation == protocol.OperationAdjust && request.Pool == "":
		return current.importBareMint(request)
	case operation == protocol.OperationGrant || operation == protocol.OperationAdjust:
		return current.importDecision(call)
	case current.record.IsAdjustment:
		return false, errOtherOutcome
	case call.IsUncertain() && current.isHoldOverdue() && !current.isReportedAsReleased():
		return false, nil // The hold may have expired first.
	case operation == protocol.OperationCancel:
		if refusal, _, err := current.GetRefusal(request); err != nil || refusal.Code == protocol.CodeIDConflict {
			return false, cmp.Or(err, error(errOtherOutcome))
		}
		if !current.found && call.Response != nil && call.Response.Grant.Outcome == protocol.OutcomeGranted {
			return false, errMissingGrant
		}
		return current.importCancel(call), nil
	case !current.found && call.IsSoldOut(): // An amendment gets the refusal of its grant too, which the file need not have.
		return false, nil
	case !current.found:
		return false, errMissingGrant
	case operation == protocol.OperationConfirm:
		return current.importConfirm(call)
	case operation == protocol.OperationExtend:
		return current.importExtension(call)
	case operation == protocol.OperationRelease:
		return current.importRelease(call)
	case operation == protocol.OperationAmend:
		return current.importAmendment(call)
	default:
		return false, conflictError(fmt.Sprintf("operation=%d cannot be imported", operation))
	}
}

// HasCreation reports whether this shard, as the origin, has a record of the pool's creation.
func (ledger *Ledger) HasCreation(pool string) (found bool, err error) {
	_, found, err = ledger.store.GetRecord(limitRecordPrefix + pool)
	return found, err
}

func (current *importer) importCreation(request *protocol.Request) (isAdded bool, err error) {
	if found, err := current.HasCreation(request.Pool); found || err != nil {
		return false, err
	}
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
	return true, nil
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

func (current *importer) importIncrease(request *protocol.Request) (isAdded bool, err error) {
	current.result.Claim = getImportedClaim(request)
	for claim := range current.result.Claim + maxLostClaims {
		switch isApplied, found, err := current.GetIncreaseDecision(request.ID, claim); {
		case err != nil:
			return false, err
		case isApplied:
			current.result.Claim = claim
			if isCounted, err := current.isMintInLimit(request, claim); isCounted || err != nil {
				return false, err
			}
			return current.mintRaise(request)
		case found:
			current.result.Claim = max(current.result.Claim, claim+1)
		}
	}
	return current.mintRaise(request)
}

func (current *importer) mintRaise(request *protocol.Request) (isAdded bool, err error) {
	mayBeLost, err := current.openPool(request.Pool).MayHaveLostMint(cmp.Or(request.Query, &protocol.Query{}).ClaimedAfterRecovery)
	current.changePools([]Item{{Pool: request.Pool}}, func() {
		if pool := current.GetPool(request.Pool); mayBeLost && !pool.IsDeleted() {
			current.result.OperatorGrants = []protocol.OperatorGrant{pool.RaiseForOperator(request, current.result.Claim)}
		} else {
			pool.IncreaseLimit(request.ID, current.result.Claim, request.Quantity)
		}
	})
	return true, err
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

func (current *importer) importDecision(call *protocol.ImportedCall) (isAdded bool, err error) {
	if call.IsUncertain() && call.Response.Grant.Outcome == protocol.OutcomeSoldOut { // Other lines imply that, but a record knows better.
		if current.found {
			return false, nil
		}
		call = &protocol.ImportedCall{Request: call.Request, Response: &protocol.Response{Code: protocol.CodeSoldOut}}
	}
	request, record, outcome := &call.Request, &current.record, protocol.OutcomeGranted
	if call.IsSoldOut() {
		outcome = protocol.OutcomeSoldOut
	}
	if request.Operation == protocol.OperationAdjust {
		err = current.importClaimNumber(getImportedClaim(request))
	}
	if current.found && request.Channel == "" { // The token has added it.
		request = new(*request)
		request.Channel = record.Channel
	}
	if current.found && (!record.MatchesRequest(request) || record.Outcome != outcome) {
		return false, errOtherOutcome
	} else if current.found || err != nil {
		return false, err
	}
	*record, current.found = NewRecord(request), true
	if request.IsChoice() && !call.IsSoldOut() {
		if *record, err = current.makeChoiceRecord(request); err != nil {
			return false, err
		}
	}
	switch record.Outcome = outcome; {
	case call.IsSoldOut():
		if record.ShortPool = call.Response.Grant.Pool; record.ShortPool == "" && len(record.Items) == 1 { // Only a refusal's body names it.
			record.ShortPool = record.Items[0].Pool
		}
		current.PutRecord(current.id, record)
	case record.IsAdjustment && record.Quantity > 0:
		current.dateLostClaim()
		current.PutRecord(current.id, record)
	case record.IsAdjustment:
		current.changeRecord(func() { current.GetPool(record.Pool).decreaseLimit(current.placement, -record.Quantity) })
		current.SaveDecrease(current.id, record)
	default:
		if record.TTLMillis > 0 {
			record.ExpiresAtMillis = current.getExpiry(call)
		}
		if current.imported.OmitsParents {
			record.editOrder().OmitsParents = true
		} else {
			record.addAncestors(current.getAncestors)
		}
		current.changeRecord(func() { current.grantItems(current.id, record) })
	}
	return true, current.savePossibleChannels()
}

// makeChoiceRecord takes what was chosen from the response to the grant, or to a confirm or an extension.
func (current *importer) makeChoiceRecord(request *protocol.Request) (Record, error) {
	for _, call := range current.imported.Calls {
		reported := cmp.Or(call.Response, &protocol.Response{}).Grant
		if slices.ContainsFunc(request.Cart.Items, func(item protocol.Item) bool {
			return item.Pool == reported.Pool && request.Cart.MinQuantity <= reported.Quantity && reported.Quantity <= item.Quantity
		}) {
			return NewChoiceRecord(request, protocol.Item{Pool: reported.Pool, Quantity: reported.Quantity}), nil
		}
	}
	return Record{}, conflictError("a grant with any_of or min_quantity needs its response, with the pool and the quantity that were chosen")
}

func (current *importer) getExpiry(call *protocol.ImportedCall) int64 {
	if call.GetExpiryMillis() != 0 {
		return call.GetExpiryMillis()
	}
	current.result.HasUnknownExpiry = true
	return current.wallMillis + call.Request.TTLMillis
}

func (current *importer) importConfirm(call *protocol.ImportedCall) (isAdded bool, err error) {
	record := &current.record
	switch {
	case record.ConfirmedUnits > 0:
		return false, nil
	case record.Remaining > 0:
		current.changeRecord(func() { current.Confirm(current.id, record) })
	case record.State != protocol.StateReleased:
		return false, conflictError("the id was refused, or its hold has expired")
	}
	// The file may list a release before the confirm that it followed.
	var totalUnits int64
	remaining, addedUnits := listReportedUnits(call, record)
	for index, units := range remaining {
		if totalUnits += units; record.IsCart() {
			record.Items[index].ConfirmedUnits = units
		}
	}
	if record.Order != nil {
		record.Order.ConfirmedAddedUnits = addedUnits
	}
	if totalUnits = cmp.Or(totalUnits, record.Quantity); totalUnits != record.ConfirmedUnits || record.Order != nil {
		record.ConfirmedUnits = totalUnits
		current.PutRecord(current.id, record)
	}
	return true, nil
}

// listReportedUnits returns the arguments of describeUnits that the response of call implies, or else those of record.
func listReportedUnits(call *protocol.ImportedCall, record *Record) (remaining, addedUnits []int64) {
	reported := cmp.Or(call.Response, &protocol.Response{}).Grant
	remaining, addedUnits = record.listOwnRemaining(), slices.Clone(record.getOrder().AddedUnits)
	switch {
	case reported.Cart != nil:
	case reported.Remaining > 0 && (!record.IsCart() || record.getOrder().IsSingle):
		return []int64{reported.Remaining}, nil
	default:
		return remaining, addedUnits
	}
	clear(addedUnits)
	for _, item := range reported.Cart.Items {
		if index := record.findItemIndex(item.Pool); index >= 0 {
			if remaining[index] = item.Remaining; index < len(addedUnits) {
				addedUnits[index] = max(item.Quantity-record.Items[index].Quantity, 0)
			}
		}
	}
	return remaining, addedUnits
}

func (current *importer) importExtension(call *protocol.ImportedCall) (isAdded bool, err error) {
	request, record := &call.Request, &current.record
	switch saved, found, err := current.GetExtension(current.id, request.ReleaseID, record); {
	case found && saved.Code == protocol.CodeOK && saved.TTLMillis != request.TTLMillis:
		return false, conflictError("the extension id was used with other parameters")
	case found && saved.Code == protocol.CodeOK || err != nil:
		return false, err
	case record.TTLMillis == 0 || record.Outcome != protocol.OutcomeGranted:
		return false, conflictError("the id was refused, or its grant has no ttl_ms")
	case record.State == protocol.StateHeld:
		current.Extend(current.id, request.ReleaseID, record, current.getExpiry(call), 0)
	}
	extension := ExtensionRecord{TTLMillis: request.TTLMillis, Code: protocol.CodeOK, ExpiresAtMillis: current.getExpiry(call)}
	extension.Remaining, extension.AddedUnits = listReportedUnits(call, record)
	current.PutExtension(current.id, request.ReleaseID, record, extension)
	return true, nil
}

func (current *importer) importRelease(call *protocol.ImportedCall) (isAdded bool, err error) {
	request, record := &call.Request, &current.record
	itemPool, remaining, code := record.SelectReleasedItem(request)
	if code != protocol.CodeOK {
		return false, conflictError("the release must name one of the grant's pools")
	}
	releaseID := GetReleaseID(request.ReleaseID, itemPool)
	switch saved, found, err := current.GetRelease(current.id, releaseID, record); {
	case found && (saved.Quantity != request.Quantity || saved.Pool != itemPool):
		return false, conflictError("the release id was used with other parameters")
	case found || err != nil:
		return false, err
	case request.Quantity > remaining:
		return false, conflictError(fmt.Sprintf("quantity=%d exceeds remaining=%d", request.Quantity, remaining))
	}
	release := ReleaseRecord{Quantity: request.Quantity, Released: cmp.Or(request.Quantity, remaining), Pool: itemPool}
	release.Remaining = remaining - release.Released
	if call.Response != nil && !call.IsUncertain() {
		release.Released, release.Remaining = call.Response.Released, call.Response.Grant.Remaining
	}
	isRefilled := itemPool != "" && len(record.getOrder().AddedUnits) > 0 // An amendment may have added the item's units later.
	if release.Released == 0 && remaining > 0 {
		if current.hasScopedClosure && !current.isHoldOverdue() { // A cancelled id gives that response too.
			return false, nil
		}
		// If the hold cannot have expired, a release that the file lacks has emptied only this item.
		mayHaveExpired := itemPool == "" || current.isHoldOverdue() || current.result.HasUnknownExpiry
		if record.State == protocol.StateHeld && !isRefilled && mayHaveExpired {
			current.returnAllUnits(protocol.OperationExpire)
		}
	}
	if isRefilled && request.Quantity == 0 {
		if call.Response == nil {
			return false, conflictError("the release of a whole item of an amended grant needs its response")
		}
		request = new(*request)
		request.Quantity = min(release.Released, remaining)
	}
	if (request == &call.Request || request.Quantity > 0) && record.Remaining > 0 { // The expiry above leaves nothing.
		current.returnItems(request)
	}
	current.PutRelease(current.id, releaseID, record, release)
	return true, nil
}

func (current *importer) returnAllUnits(operation protocol.Operation) {
	current.returnItems(&protocol.Request{Operation: operation, ID: current.id})
}

func (current *importer) returnItems(request *protocol.Request) {
	grants := current.returnEachItem(request, &current.record, func(item Item, change func()) { current.changePools([]Item{item}, change) })
	current.result.OperatorGrants = append(current.result.OperatorGrants, grants...)
}

func (current *importer) importCancel(call *protocol.ImportedCall) (isAdded bool) {
	request, record := &call.Request, &current.record
	if record.HasCancelResult || request.IfHeld && record.State == protocol.StateConfirmed {
		return false
	}
	if call.Response != nil && call.Response.Grant.State == protocol.StateExpired && record.State == protocol.StateHeld {
		current.returnAllUnits(protocol.OperationExpire)
	}
	record.Outcome, record.HasCancelResult, current.found = cmp.Or(record.Outcome, protocol.OutcomeCancelled), true, true
	if record.IsCancelled = record.Remaining > 0; record.IsCancelled {
		current.returnAllUnits(protocol.OperationCancel)
	} else {
		current.PutRecord(current.id, record)
	}
	return true
}

// isHoldOverdue uses the wall clock, because the shard time of the hold's deadline ended with its incarnation.
func (current *importer) isHoldOverdue() bool {
	return current.record.State == protocol.StateHeld && current.record.GetExpiryMillis() < current.wallMillis
}

// resolveHold follows the earliest wall clock, so that no hold expires early. The time of the grant limits the effect of a slow one.
func (current *importer) resolveHold(action protocol.HoldAction, earliestWallMillis int64) {
	record := &current.record
	remainingMillis := record.GetExpiryMillis() - min(current.wallMillis, max(earliestWallMillis, record.ExpiresAtMillis-record.TTLMillis))
	current.result.HeldUntilMillis, current.result.IsOverdue = record.GetExpiryMillis(), remainingMillis < 0
	heldItems := slices.Collect(record.RangeItems)
	if action == protocol.HoldRestartTTL {
		remainingMillis = max(remainingMillis, record.TTLMillis)
	}
	switch {
	case action == protocol.HoldConfirm:
		current.changeRecord(func() { current.Confirm(current.id, record) })
	case action == protocol.HoldExpire || remainingMillis < 0:
		current.returnAllUnits(protocol.OperationExpire)
	default:
		current.changeRecord(func() {
			current.RemoveHold(current.id, record)
			record.DeadlineMillis = current.clock.Time.Milliseconds() + remainingMillis + 1
			current.AddHold(current.id, record)
			current.PutRecord(current.id, record)
		})
	}
	for _, held := range heldItems {
		if index := slices.IndexFunc(current.result.Items, func(item protocol.Item) bool { return item.Pool == held.Pool }); index >= 0 {
			current.result.ReturnedItems[index].Remaining = held.Remaining
		}
	}
}
