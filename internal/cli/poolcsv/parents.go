package poolcsv

import (
	"fmt"
	"maps"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// GroupByLevel returns new rows in groups, each of which needs only the earlier ones to exist. existingParents has the parent,
// or "", of each pool of the cluster.
func GroupByLevel(rows []Row, existingParents map[string]string) (levels [protocol.MaxPoolLevels][]Row, err error) {
	parents := map[string]string{}
	maps.Copy(parents, existingParents)
	for _, row := range rows {
		parents[row.Name] = row.Parent
	}
	var errs []error
	for _, row := range rows {
		level := 0
		for ancestor := row.Parent; ancestor != "" && level < len(levels); ancestor = parents[ancestor] {
			level++
		}
		if _, isKnown := parents[row.Parent]; row.Parent != "" && !isKnown {
			errs = append(errs, fmt.Errorf("line %d: parent=%.80q is neither a pool nor the name of a row", row.Line, row.Parent))
		} else if level == len(levels) {
			errs = append(errs, fmt.Errorf("line %d: parent=%.80q makes a cycle, or more than %d levels", row.Line, row.Parent, len(levels)))
		} else {
			levels[level] = append(levels[level], row)
		}
	}
	return levels, JoinErrors(errs)
}
