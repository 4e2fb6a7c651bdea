package cli

import (
	"maps"
	"math"
	"slices"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cli/poolcsv"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// derivedWeightTotal is the approximate sum of an ancestor's derived weights.
const derivedWeightTotal = 1000

// planAncestorWeights returns the weights that the ancestors of the rows with weights need, since a grant also takes their units.
// An ancestor keeps any weights that were not derived from its children. It returns to automatic placement, by an empty map,
// if a new child follows demand, which weights would prevent.
func planAncestorWeights(rows []poolcsv.Row, pools []client.Pool) map[string]map[string]int64 {
	current, planned := map[string]client.Pool{}, map[string]client.Pool{}
	for _, pool := range pools {
		current[pool.Name], planned[pool.Name] = pool, pool
	}
	hasRowWeights, level := map[string]bool{}, map[string]bool{}
	for _, row := range rows {
		pool, exists := current[row.Name]
		if !exists {
			pool = client.Pool{Name: row.Name, Parent: row.Parent, Limit: row.Limit}
		}
		if len(row.SiteWeights) > 0 {
			pool.SiteWeights, hasRowWeights[row.Name] = selectPositiveWeights(row.SiteWeights), true
		}
		if planned[row.Name] = pool; !exists || hasRowWeights[row.Name] {
			level[row.Name] = true
		}
	}
	currentChildren, plannedChildren := listChildNames(current), listChildNames(planned)
	weightsByName := map[string]map[string]int64{}
	// A pool is visited once per depth of its descendants, and the last visit sees all of their weights.
	for range protocol.MaxPoolLevels - 1 {
		parents := map[string]bool{}
		for name := range level {
			if _, exists := planned[planned[name].Parent]; exists {
				parents[planned[name].Parent] = true
			}
		}
		for _, name := range slices.Sorted(maps.Keys(parents)) {
			pool, currentWeights := planned[name], current[name].SiteWeights
			if hasRowWeights[name] || len(currentWeights) > 0 && !maps.Equal(currentWeights, sumChildShares(current, currentChildren[name])) {
				continue
			}
			pool.SiteWeights = sumChildShares(planned, plannedChildren[name])
			planned[name], weightsByName[name] = pool, pool.SiteWeights
		}
		level = parents
	}
	maps.DeleteFunc(weightsByName, func(name string, weights map[string]int64) bool {
		return maps.Equal(weights, current[name].SiteWeights)
	})
	return weightsByName
}

// listChildNames sorts each pool's children, so that their sum is rounded alike in every run.
func listChildNames(pools map[string]client.Pool) map[string][]string {
	childNames := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(pools)) {
		childNames[pools[name].Parent] = append(childNames[pools[name].Parent], name)
	}
	return childNames
}

// sumChildShares returns weights in proportion to each site's units of the named pools, or an empty map if one of them has no weights.
func sumChildShares(pools map[string]client.Pool, names []string) map[string]int64 {
	siteUnits, totalUnits := map[string]float64{}, 0.0
	for _, name := range names {
		pool, totalWeight := pools[name], int64(0)
		for _, weight := range pool.SiteWeights {
			totalWeight += weight
		}
		if totalWeight == 0 {
			return map[string]int64{}
		}
		units := float64(max(1, pool.Limit))
		for site, weight := range pool.SiteWeights {
			siteUnits[site] += units * float64(weight) / float64(totalWeight)
		}
		totalUnits += units
	}
	weights := map[string]int64{}
	for site, units := range siteUnits {
		weights[site] = max(1, int64(math.Round(derivedWeightTotal*units/totalUnits)))
	}
	return weights
}
