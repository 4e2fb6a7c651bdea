package cli

import (
	"maps"
	"slices"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cli/poolcsv"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// listUnplacedAncestors returns the sorted names of the pools that have no weights after an import, and are ancestors of a row that has some.
func listUnplacedAncestors(rows []poolcsv.Row, pools []client.Pool) []string {
	parents, isPlaced := map[string]string{}, map[string]bool{}
	for _, pool := range pools {
		parents[pool.Name], isPlaced[pool.Name] = pool.Parent, len(pool.SiteWeights) > 0
	}
	for _, row := range rows {
		parents[row.Name], isPlaced[row.Name] = row.Parent, isPlaced[row.Name] || len(row.SiteWeights) > 0
	}
	unplaced := map[string]bool{}
	for _, row := range rows {
		for name, level := row.Parent, 1; name != "" && len(row.SiteWeights) > 0 && level < protocol.MaxPoolLevels; name, level = parents[name], level+1 {
			if !isPlaced[name] {
				unplaced[name] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(unplaced))
}
