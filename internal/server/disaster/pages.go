package disaster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// maxRequestBytes is below the limit of an HTTP body, and keeps a shard's event loop responsive.
	maxRequestBytes = 256 << 10
	// maxListedErrors keeps an error readable.
	maxListedErrors = 20
	// maxPagingAttempts bounds the repeats of an import that spans several requests. A new leader lacks its first pages.
	maxPagingAttempts = 5
	// maxCallsPerBatch keeps one id's lost calls from making a batch that outlasts its leader.
	maxCallsPerBatch = 1000
)

// sendImports sets the results. It fails if any has a conflict.
func (s *settlement) sendImports(imports []*plannedImport, isDryRun bool) error {
	errs := []error{s.exchangeImports(imports, isDryRun)}
	for _, planned := range imports {
		if result := &planned.result; result.Conflict != "" && !planned.isOptional() && len(errs) <= maxListedErrors {
			errs = append(errs, fmt.Errorf("line=%d id=%q: %s", planned.lineNumbers[result.CallIndex], planned.ID, result.Conflict))
		}
	}
	return errors.Join(errs...)
}

// commitFirstCalls saves the acknowledged calls of a long import in several batches, in the order of their lines, and removes
// them from planned. It stops at a batch that has a conflict without the other calls.
func (s *settlement) commitFirstCalls(planned *plannedImport) error {
	if planned.result.AddedCount <= maxCallsPerBatch {
		return nil
	}
	var decisions, additions, calls []protocol.ImportedCall
	for _, call := range planned.Calls {
		switch request := &call.Request; {
		case call.IsDecision():
			decisions = append(decisions, call)
		case call.IsUncertain() && request.Operation == protocol.OperationAmend && slices.ContainsFunc(request.Cart.Items, func(item protocol.Item) bool { return item.Quantity > 0 }):
			additions = append(additions, call)
		case call.IsSuccess() && rankCall(RecordedCall{ImportedCall: call}) <= 2 || call.IsSoldOut():
			calls = append(calls, call)
		}
	}
	slices.SortStableFunc(calls, func(left, right protocol.ImportedCall) int { return cmp.Compare(left.LineNumber, right.LineNumber) })
	isSaved := map[int]bool{}
	for chunk := range slices.Chunk(calls, maxCallsPerBatch) {
		batch := &plannedImport{Import: planned.Import, shard: planned.shard}
		batch.Calls, batch.HoldAction = slices.Concat(decisions, chunk, additions), protocol.HoldRestartTTL
		if err := s.exchangeImports([]*plannedImport{batch}, false); err != nil {
			return err
		} else if batch.result.Conflict != "" {
			break
		}
		for _, call := range chunk {
			isSaved[call.LineNumber] = true
		}
	}
	planned.Calls = slices.DeleteFunc(planned.Calls, func(call protocol.ImportedCall) bool { return isSaved[call.LineNumber] })
	planned.lineNumbers = slices.DeleteFunc(planned.lineNumbers, func(lineNumber int) bool { return isSaved[lineNumber] })
	return nil
}

// importPage is the whole or a part of a plannedImport.
type importPage struct {
	*protocol.Import
	planned *plannedImport
}

func (page importPage) needsPreviousPage() bool {
	return page.planned.needsPredecessor && page.CallsHash == 0
}

func (s *settlement) exchangeImports(imports []*plannedImport, isDryRun bool) error {
	addPage := func(shard topology.ShardID, request *protocol.RecoveryRequest, page importPage) {
		request.Step, request.IsDryRun, request.Imports = protocol.RecoveryStepImport, isDryRun, append(request.Imports, *page.Import)
		if s.isFrozen(shard) { // The others change nothing, so any release will do.
			request.Step = protocol.RecoveryStepVerifiedImport
		}
	}
	for range maxPagingAttempts {
		byShard := map[topology.ShardID][]importPage{}
		for _, planned := range imports {
			s.addLineages(planned)
			planned.MayBeCompacted = s.deletions[planned.shard] != nil && len(s.deletions[planned.shard].compactedPools) > 0
			byShard[planned.shard] = append(byShard[planned.shard], planned.splitIntoPages()...)
		}
		err := sendInPages(s.Coordinator, byShard, importPage.needsPreviousPage, addPage, func(pages []importPage, report *protocol.RecoveryReport) error {
			if len(report.Results) != len(pages) {
				return fmt.Errorf("shard=%s has result_count=%d for import_count=%d", s.Cluster.FormatShard(pages[0].planned.shard), len(report.Results), len(pages))
			}
			for index, result := range report.Results {
				pages[index].planned.result = result
			}
			return nil
		})
		imports = slices.DeleteFunc(slices.Clone(imports), func(planned *plannedImport) bool { return !planned.result.LacksEarlierCalls })
		if err != nil || len(imports) == 0 {
			return err
		}
	}
	return fmt.Errorf("shard=%s has changed its leader during each import of id=%q", s.Cluster.FormatShard(imports[0].shard), imports[0].ID)
}

func (planned *plannedImport) splitIntoPages() (pages []importPage) {
	if planned.Msgsize() <= maxRequestBytes {
		return []importPage{{&planned.Import, planned}}
	}
	encoded, _ := planned.MarshalMsg(nil) // Fails only for types that an Import does not contain.
	callsHash := cmp.Or(xxhash.Sum64(encoded), 1)
	for first, end := 0, 0; first < len(planned.Calls); first = end {
		for size := 0; end < len(planned.Calls) && size < maxRequestBytes; end++ {
			size += planned.Calls[end].Msgsize()
		}
		page := planned.Import
		page.Calls, page.CallsHash, page.FirstCallIndex, page.HasMoreCalls = planned.Calls[first:end], callsHash, first, end < len(planned.Calls)
		pages = append(pages, importPage{&page, planned})
	}
	return pages
}

// sendInPages sends each shard its items in order, in requests of about maxRequestBytes. No request starts with an item that needsPrevious.
func sendInPages[Item msgp.Sizer](c *Coordinator, itemsByShard map[topology.ShardID][]Item, needsPrevious func(Item) bool,
	addItem func(topology.ShardID, *protocol.RecoveryRequest, Item), handlePage func([]Item, *protocol.RecoveryReport) error,
) error {
	tasks := makeTasks(slices.Sorted(maps.Keys(itemsByShard)), 0, nil)
	for _, current := range tasks {
		items, count := itemsByShard[current.shard], 0
		fillRequest := func() {
			items, count = items[count:], 0
			for size := 0; count < len(items) && (size < maxRequestBytes || needsPrevious(items[count])); count++ {
				addItem(current.shard, &current.request, items[count])
				size += items[count].Msgsize()
			}
		}
		current.handleReport = func(_ *task, report *protocol.RecoveryReport) error {
			err := handlePage(items[:count], report)
			fillRequest()
			return err
		}
		fillRequest()
	}
	return c.runTasks(tasks)
}
