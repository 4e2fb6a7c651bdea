package dashboard

import (
	"slices"
	"strings"
	"time"
)

const poolPageSize = 8

// Pools holds one page of the pools whose names contain a filter: an exact match, then the busiest, then the rest by name.
type Pools struct {
	Pools []Pool `json:"pools"`
	// Page counts from 0.
	Page      int `json:"page"`
	PageCount int `json:"page_count"`
	// MatchCount can lack the idle pools that were created in the last ScanAgeSeconds.
	MatchCount     int     `json:"match_count"`
	ScanAgeSeconds float64 `json:"scan_age_s"`
	IsScanComplete bool    `json:"scan_complete"`
}

// Pool holds a pool's current figures, as far as this node can read them.
type Pool struct {
	Name          string  `json:"name"`
	Limit         int64   `json:"limit"`
	Allocated     int64   `json:"allocated"`
	Held          int64   `json:"held"`
	Available     int64   `json:"available"`
	RequestRate   float64 `json:"request_rate"`
	IsClosed      bool    `json:"closed"`
	OpensAtMillis int64   `json:"opens_at_ms"`
	IsComplete    bool    `json:"complete"`
	// Sites is indexed by site.
	Sites []PoolShare `json:"sites"`
}

// PoolShare holds the rights of one site. Unless IsComplete is set, Free is old or partial.
type PoolShare struct {
	Free       int64 `json:"free"`
	IsComplete bool  `json:"complete"`
}

// GetPools returns the page that is nearest to pageIndex. The filter ignores case.
func (dashboard *Dashboard) GetPools(filter string, pageIndex int) Pools {
	scan := dashboard.names.getScan(len(dashboard.config.GetCluster().ListShards()))
	names := selectNames(dashboard.ranking.rankPools(dashboard.config.View.ListBusiestPools()), scan.names, filter)
	document := Pools{
		PageCount: max(1, (len(names)+poolPageSize-1)/poolPageSize), MatchCount: len(names),
		ScanAgeSeconds: time.Since(scan.endedAt).Seconds(), IsScanComplete: scan.isComplete,
	}
	document.Page = min(max(pageIndex, 0), document.PageCount-1)
	names = names[document.Page*poolPageSize:]
	for _, distribution := range dashboard.config.View.GetDistributions(names[:min(len(names), poolPageSize)]) {
		pool := Pool{
			Name: distribution.Name, Limit: distribution.Limit, Allocated: distribution.Allocated, Held: distribution.Held, Available: distribution.Available,
			RequestRate: distribution.AttemptRate, IsClosed: distribution.IsClosed, OpensAtMillis: distribution.OpensAtMillis, IsComplete: distribution.Complete,
		}
		for _, site := range distribution.Sites {
			pool.Sites = append(pool.Sites, PoolShare{site.Free, site.Complete})
		}
		document.Pools = append(document.Pools, pool)
	}
	return document
}

func selectNames(busiestNames, allNames []string, filter string) []string {
	var exact, partial []string
	lowerFilter, isSelected := strings.ToLower(filter), map[string]bool{}
	for index, name := range slices.Concat(busiestNames, allNames) {
		switch lowerName := strings.ToLower(name); {
		case isSelected[name]:
		case lowerName == lowerFilter:
			exact = append(exact, name)
		case strings.Contains(lowerName, lowerFilter):
			partial = append(partial, name)
		}
		if index < len(busiestNames) {
			isSelected[name] = true
		}
	}
	return append(exact, partial...)
}
