package protocol

import "math"

// NoBound is the maximum of a pool's unallocated units when nothing is known.
const NoBound = math.MaxInt64

// GetMaxUnallocated returns the bound that a sum of floors proves, or NoBound.
func (floor Floor) GetMaxUnallocated() int64 {
	if !floor.HasOrigin || floor.RequiredSites&^floor.Sites != 0 {
		return NoBound
	}
	return -floor.Count
}

// Add returns the sum of the floors of two disjoint sets of shards.
func (floor Floor) Add(other Floor) Floor {
	return Floor{
		Count: floor.Count + other.Count, HasOrigin: floor.HasOrigin || other.HasOrigin,
		Sites: floor.Sites | other.Sites, RequiredSites: floor.RequiredSites | other.RequiredSites,
		Sale: floor.Sale.Merge(other.Sale), HasParent: floor.HasParent || other.HasParent,
	}
}

// MakeSiteSet returns the set of one site. It is empty from siteIndex 64 on.
func MakeSiteSet(siteIndex int) SiteSet { return 1 << siteIndex }
