package dashboard

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/escrowd/escrowd/internal/server/poolview"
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
	// AddsUpToLimit is set if the figures account for the limit, so no site that has never been read holds or has sold a part.
	AddsUpToLimit bool `json:"adds_up_to_limit"`
	// Sites is indexed by site.
	Sites []PoolShare `json:"sites"`
}

// PoolShare holds one site's part of Available, and thus of LimitingAncestor if there is one. Unless IsComplete is set, Free is old or partial.
type PoolShare struct {
	Free       int64 `json:"free"`
	IsComplete bool  `json:"complete"`
	// Weight is that of poolview.SiteShare.
	Weight int64 `json:"weight"`
}

// GetPools returns the page that is nearest to pageIndex. The filter ignores case, Unicode form, and spaces around it.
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
		limitingPool, isLimited := ancestors[pool.LimitingAncestor]
		pool.AddsUpToLimit = addsUpToLimit(&distribution) && (!isLimited || addsUpToLimit(&limitingPool))
		pool.Sites = listShares(distribution.Sites, limitingPool.Sites)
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

// addsUpToLimit allows for the units in flight during a sale. That allowance stays below the reserve of an idle site.
func addsUpToLimit(pool *poolview.Distribution) bool {
	unaccountedUnits := pool.Limit - pool.Allocated
	for _, site := range pool.Sites {
		unaccountedUnits -= site.Free
	}
	return pool.Limit > 0 && float64(unaccountedUnits) <= min(pool.AttemptRate, float64(pool.Limit)/1000)
}

// listShares takes the weights from ownSites, and the units from limitingSites unless that is empty.
func listShares(ownSites, limitingSites []poolview.SiteShare) (shares []PoolShare) {
	for index, site := range ownSites {
		share := PoolShare{site.Free, site.Complete, site.Weight}
		if index < len(limitingSites) {
			share.Free, share.IsComplete = limitingSites[index].Free, limitingSites[index].Complete
		}
		shares = append(shares, share)
	}
	return shares
}

// foldName decomposes accents, so that both Unicode forms of a name match.
func foldName(name string) string { return norm.NFD.String(strings.ToLower(name)) }

func selectNames(busiestNames, allNames []string, filter string) (names []string) {
	substring, isSelected := foldName(strings.TrimSpace(filter)), map[string]bool{}
	for index, name := range slices.Concat(busiestNames, allNames) {
		if !isSelected[name] && strings.Contains(foldName(name), substring) {
			names = append(names, name)
		}
		if index < len(busiestNames) {
			isSelected[name] = true
		}
	}
	if filter != "" {
		slices.SortStableFunc(names, func(left, right string) int { return cmp.Compare(rankMatch(left, filter), rankMatch(right, filter)) })
	}
	return names
}

// rankMatch puts whole matches first, since no longer filter could select them.
func rankMatch(name, filter string) int {
	switch {
	case name == filter:
		return 0
	case foldName(name) == foldName(strings.TrimSpace(filter)):
		return 1
	default:
		return 2
	}
}
