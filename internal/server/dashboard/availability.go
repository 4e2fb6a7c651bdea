package dashboard

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/poolview"
)

// Availability is what a new grant request can get from a pool. It needs units and an open sale in every ancestor too.
type Availability struct {
	// Available is the minimum over the pool and its ancestors. LimitingAncestor has it, or is "" if the pool itself does.
	Available        int64  `json:"available"`
	LimitingAncestor string `json:"limiting_ancestor"`
	IsComplete       bool   `json:"complete"`
	// IsClosed applies to requests without a channel. The fields below are set only with it.
	IsClosed bool `json:"closed"`
	// IsClosedByCall is set if closes or schedules are the only reason. A site that cannot be read may lack those calls.
	IsClosedByCall bool `json:"closed_by_call"`
	// ClosedAncestor is the nearest ancestor that refuses those requests, or "".
	ClosedAncestor string   `json:"closed_ancestor"`
	OpenChannels   []string `json:"open_channels"`
	// OpensAtMillis is the next opening, or 0. OpeningChannel is "" if that is for all channels.
	OpensAtMillis  int64  `json:"opens_at_ms"`
	OpeningChannel string `json:"opening_channel"`
}

// readAncestors returns the known ancestors of pools by name, with one call of readPools per level.
func readAncestors(pools []poolview.Distribution, readPools func(names []string) []poolview.Distribution) map[string]poolview.Distribution {
	ancestors := map[string]poolview.Distribution{}
	for {
		var names []string
		for _, pool := range pools {
			if _, isRead := ancestors[pool.Parent]; pool.Parent != "" && !isRead {
				names = append(names, pool.Parent)
			}
		}
		if len(names) == 0 {
			return ancestors
		}
		pools = readPools(names)
		for _, pool := range pools {
			ancestors[pool.Name] = pool
		}
	}
}

func computeAvailability(pool poolview.PoolStatus, ancestors map[string]poolview.Distribution, nowMillis int64) Availability {
	availability, sales := Availability{Available: pool.Available, IsComplete: pool.Complete}, []protocol.SaleStatus{pool.Sale}
	for name := pool.Parent; name != "" && len(sales) < protocol.MaxPoolLevels; name = ancestors[name].Parent {
		ancestor := ancestors[name] // An unknown one is incomplete, and has no reachable units.
		sales, availability.IsComplete = append(sales, ancestor.Sale), availability.IsComplete && ancestor.Complete
		if ancestor.Available < availability.Available {
			availability.Available, availability.LimitingAncestor = ancestor.Available, name
		}
		if availability.ClosedAncestor == "" && !ancestor.Sale.IsOpen("", nowMillis) {
			availability.ClosedAncestor = name
		}
	}
	if availability.IsClosed = !areAllOpen(sales, "", nowMillis); availability.IsClosed {
		availability.IsClosedByCall = !slices.ContainsFunc(sales, func(sale protocol.SaleStatus) bool { return sale.LastCall == nil && !sale.IsOpen("", nowMillis) })
		availability.setOpenings(sales, nowMillis)
	}
	return availability
}

// setOpenings sets OpenChannels, OpensAtMillis and OpeningChannel from the intersection of sales.
func (availability *Availability) setOpenings(sales []protocol.SaleStatus, nowMillis int64) {
	channels, openingTimes := []string{""}, []int64{}
	for _, sale := range sales {
		openingTimes = append(openingTimes, sale.OpensAtMillis)
		for _, window := range sale.GetWindows() {
			channels, openingTimes = append(channels, window.Channel), append(openingTimes, window.OpensAtMillis)
		}
	}
	slices.Sort(channels)
	slices.Sort(openingTimes)
	channels = slices.Compact(channels)
	availability.OpenChannels = slices.DeleteFunc(slices.Clone(channels), func(channel string) bool { return !areAllOpen(sales, channel, nowMillis) })
	for _, openingTime := range openingTimes {
		for _, channel := range channels {
			if openingTime > nowMillis && areAllOpen(sales, channel, openingTime) && !areAllOpen(sales, channel, openingTime-1) {
				availability.OpensAtMillis, availability.OpeningChannel = openingTime, channel
				return
			}
		}
	}
}

func areAllOpen(sales []protocol.SaleStatus, channel string, wallMillis int64) bool {
	return !slices.ContainsFunc(sales, func(sale protocol.SaleStatus) bool { return !sale.IsOpen(channel, wallMillis) })
}
