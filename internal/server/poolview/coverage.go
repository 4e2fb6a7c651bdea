package poolview

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// maxReportedAge is the age of a site that was never read.
const maxReportedAge = time.Hour

// siteCoverage is a protocol.SiteCoverage on this process's clock.
type siteCoverage struct {
	name                  string
	readAt                time.Time
	isComplete, isFailing bool
}

// coverage says how current all the rows of a table or a source are. It has no sites before the first reading.
type coverage struct {
	sites []siteCoverage
	conditions
}

// conditions are those of protocol.ChangePage. Each holds for a sum if it holds for any part.
type conditions struct{ hasRecentTerm, hasFrozenShard bool }

func (sum *conditions) addConditions(part conditions) {
	sum.hasRecentTerm, sum.hasFrozenShard = sum.hasRecentTerm || part.hasRecentTerm, sum.hasFrozenShard || part.hasFrozenShard
}

// decodeCoverage subtracts the page's ages from the send time of its request, so no clocks are compared.
func decodeCoverage(page *protocol.ChangePage, sentAt time.Time) coverage {
	decoded := coverage{sites: make([]siteCoverage, len(page.Sites)), conditions: conditions{page.HasRecentTerm, page.HasFrozenShard}}
	for index, site := range page.Sites {
		decoded.sites[index] = siteCoverage{site.Name, sentAt.Add(-time.Duration(site.AgeMillis) * time.Millisecond), site.IsComplete, site.IsFailing}
	}
	return decoded
}

// encodeSites rounds the ages up.
func (covered coverage) encodeSites(receivedAt time.Time) []protocol.SiteCoverage {
	sites := make([]protocol.SiteCoverage, len(covered.sites))
	for index, site := range covered.sites {
		sites[index] = protocol.SiteCoverage{Name: site.name, AgeMillis: min(receivedAt.Sub(site.readAt), maxReportedAge).Milliseconds() + 1, IsComplete: site.isComplete, IsFailing: site.isFailing}
	}
	return sites
}

func (covered coverage) getSite(index int) siteCoverage {
	if index < len(covered.sites) {
		return covered.sites[index]
	}
	return siteCoverage{}
}

// includeOlder makes covered valid also for rows that have the older coverage.
func (covered *coverage) includeOlder(older coverage) {
	covered.addConditions(older.conditions)
	for index := range covered.sites {
		covered.sites[index].includePart(older.getSite(index))
	}
}

func (site *siteCoverage) includePart(part siteCoverage) {
	site.isComplete = site.isComplete && part.isComplete
	if part.readAt.Before(site.readAt) {
		site.readAt = part.readAt
	}
}

// getCompleteTime returns the time since which every shard has been read, or the zero time.
func (covered coverage) getCompleteTime() time.Time {
	all := covered.getSite(0)
	for _, site := range covered.sites {
		all.includePart(site)
	}
	if !all.isComplete {
		return time.Time{}
	}
	return all.readAt
}

// isAwaitingReading reports whether a site that still responds was last read before notBefore.
func (covered coverage) isAwaitingReading(notBefore time.Time) bool {
	return slices.ContainsFunc(covered.sites, func(site siteCoverage) bool { return !site.isFailing && site.readAt.Before(notBefore) })
}

// coverShards returns the coverage of the site whose shards are sources.
func coverShards(sources []*source) coverage {
	site, sum := siteCoverage{readAt: time.Now(), isComplete: true}, conditions{}
	for _, shard := range sources {
		if shard.isFailing {
			site.isComplete = false
		} else {
			site.includePart(shard.coverage.getSite(0))
		}
		sum.addConditions(shard.coverage.conditions)
	}
	return coverage{[]siteCoverage{site}, sum}
}

// coverSites concatenates the sites of sources. One that was never read counts as one site.
func coverSites(sources []*source) (covered coverage) {
	for _, source := range sources {
		for index := range max(len(source.coverage.sites), 1) {
			site := source.coverage.getSite(index)
			site.name, site.isFailing = cmp.Or(site.name, source.siteName), site.isFailing || source.isFailing
			covered.sites = append(covered.sites, site)
		}
		covered.addConditions(source.coverage.conditions)
	}
	return covered
}
