package dashboard

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"
)

const poolPageSize = 8

// Pools holds one page of the pools whose names contain a filter: an exact match, then the busiest, then the rest by the fraction sold.
type Pools struct {
	Pools []Pool `json:"pools"`
	// Page counts from 0.
	Page       int `json:"page"`
	PageCount  int `json:"page_count"`
	MatchCount int `json:"match_count"`
	// IsComplete is false if pools may be missing.
	IsComplete bool `json:"complete"`
}

// Pool holds a pool's current figures, as far as this node can read them.
type Pool struct {
	Name         string  `json:"name"`
	Limit        int64   `json:"limit"`
	Allocated    int64   `json:"allocated"`
	Held         int64   `json:"held"`
	RequestRate  float64 `json:"request_rate"`
	Availability `json:",inline"`
	// UnverifiedExcess, Quarantined and AwaitsSettlement are those of poolview.Distribution.
	UnverifiedExcess int64 `json:"unverified_excess"`
	Quarantined      int64 `json:"quarantined"`
	AwaitsSettlement bool  `json:"awaits_settlement"`
	// Sites is indexed by site.
	Sites []PoolShare `json:"sites"`
}

// PoolShare holds the rights of one site. Unless IsComplete is set, Free is old or partial.
type PoolShare struct {
	Free       int64 `json:"free"`
	IsComplete bool  `json:"complete"`
	// Weight is that of poolview.SiteShare.
	Weight int64 `json:"weight"`
}

// GetPools returns the page that is nearest to pageIndex. The filter ignores case, and spaces around it.
func (dashboard *Dashboard) GetPools(filter string, pageIndex int) Pools {
	sorted := dashboard.catalog.getCatalog()
	names := selectNames(dashboard.ranking.rankPools(sorted.rates), sorted.names, filter)
	document := Pools{PageCount: max(1, (len(names)+poolPageSize-1)/poolPageSize), MatchCount: len(names), IsComplete: sorted.isComplete}
	document.Page = min(max(pageIndex, 0), document.PageCount-1)
	names = names[document.Page*poolPageSize:]
	names = names[:min(len(names), poolPageSize)]
	distributions := dashboard.config.View.GetDistributions(names)
	ancestors := readAncestors(distributions, dashboard.config.View.GetDistributions)
	for _, distribution := range distributions {
		pool := Pool{
			Name: distribution.Name, Limit: distribution.Limit, Allocated: distribution.Allocated, Held: distribution.Held,
			RequestRate: math.Round(distribution.AttemptRate), UnverifiedExcess: distribution.UnverifiedExcess,
			Quarantined: distribution.Quarantined, AwaitsSettlement: distribution.AwaitsSettlement,
			Availability: computeAvailability(distribution.PoolStatus, ancestors, time.Now().UnixMilli()),
		}
		for _, site := range distribution.Sites {
			pool.Sites = append(pool.Sites, PoolShare{site.Free, site.Complete, site.Weight})
		}
		document.Pools = append(document.Pools, pool)
	}
	dashboard.ranking.forgetPools(slices.DeleteFunc(names, func(name string) bool {
		return slices.ContainsFunc(document.Pools, func(pool Pool) bool { return pool.Name == name })
	}))
	// The rates that are shown come from a later reading than those that selected the page.
	slices.SortStableFunc(document.Pools, func(left, right Pool) int {
		return cmp.Or(cmp.Compare(rankMatch(left.Name, filter), rankMatch(right.Name, filter)), cmp.Compare(right.RequestRate, left.RequestRate))
	})
	return document
}

func selectNames(busiestNames, allNames []string, filter string) (names []string) {
	substring, isSelected := strings.ToLower(strings.TrimSpace(filter)), map[string]bool{}
	for index, name := range slices.Concat(busiestNames, allNames) {
		if !isSelected[name] && strings.Contains(strings.ToLower(name), substring) {
			names = append(names, name)
		}
		if index < len(busiestNames) {
			isSelected[name] = true
		}
	}
	slices.SortStableFunc(names, func(left, right string) int { return cmp.Compare(rankMatch(left, filter), rankMatch(right, filter)) })
	return names
}

// rankMatch puts whole matches first, since no longer filter could select them.
func rankMatch(name, filter string) int {
	switch {
	case name == filter:
		return 0
	case strings.EqualFold(name, strings.TrimSpace(filter)):
		return 1
	default:
		return 2
	}
}
