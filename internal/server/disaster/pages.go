package disaster

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// maxRequestBytes is below the limit of an HTTP body, and keeps a shard's event loop responsive.
	maxRequestBytes = 256 << 10
	// maxListedErrors keeps an error readable.
	maxListedErrors = 20
)

// exchangeImports sets the results.
func (s *settlement) exchangeImports(imports []*plannedImport, isDryRun bool) error {
	byShard := map[topology.ShardID][]*plannedImport{}
	for _, planned := range imports {
		byShard[planned.shard] = append(byShard[planned.shard], planned)
	}
	return sendInPages(s.Coordinator, byShard, func(request *protocol.RecoveryRequest, planned *plannedImport) {
		request.Step, request.IsDryRun, request.Imports = protocol.RecoveryStepImport, isDryRun, append(request.Imports, planned.Import)
	}, func(page []*plannedImport, report *protocol.RecoveryReport) error {
		if len(report.Results) != len(page) {
			return fmt.Errorf("shard=%s has result_count=%d for import_count=%d", s.Cluster.FormatShard(page[0].shard), len(report.Results), len(page))
		}
		for index, result := range report.Results {
			page[index].result = result
		}
		return nil
	})
}

// sendInPages sends each shard its items in order, in requests of about maxRequestBytes.
func sendInPages[Item msgp.Sizer](c *Coordinator, itemsByShard map[topology.ShardID][]Item,
	addItem func(*protocol.RecoveryRequest, Item), handlePage func([]Item, *protocol.RecoveryReport) error,
) error {
	tasks := makeTasks(slices.Sorted(maps.Keys(itemsByShard)), 0, nil)
	for _, current := range tasks {
		items, count := itemsByShard[current.shard], 0
		fillRequest := func() {
			items, count = items[count:], 0
			for size := 0; count < len(items) && size < maxRequestBytes; count++ {
				addItem(&current.request, items[count])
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
