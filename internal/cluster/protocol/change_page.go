package protocol

//go:generate go tool msgp -file change_page.go -io=false -tests=false
//msgp:vartuple ChangePosition ChangePage SiteCoverage PoolDetails
//msgp:ignore PoolFigures PoolFlags
//msgp:limit arrays:4194304

// ChangePosition is how far a reader has followed the pools of a shard or a table. See spec/availability.md.
type ChangePosition struct {
	// Epoch identifies one term of a shard, or one table. A source starts a snapshot for any epoch but its own, which is never 0.
	Epoch   uint64
	Version uint64
	// IsScanning is set while a shard has yet to send its pools from NextName on.
	IsScanning bool
	NextName   string
	// Unless NextIndex is 0, a table has yet to send its rows from that index on that changed after BaseVersion. Version is
	// then that of the first page of this pass.
	NextIndex   uint32
	BaseVersion uint64
}

// ChangePage holds the current figures of pools that have changed since a position.
type ChangePage struct {
	// Rows holds RowCount results of AppendRow.
	Rows     []byte
	RowCount int
	Next     ChangePosition
	// HasMore is set unless the page brings its reader up to date.
	HasMore bool
	// IsLoading is set, alone, by a table that has not yet read all its sources.
	IsLoading bool
	// Sites describes all the source's rows. A sum of all sites has one element per site, and any other source has one.
	Sites []SiteCoverage
	// HasRecentTerm is set if a shard's term began within RecentCreditInterval, so that any pool may have a recent credit.
	HasRecentTerm bool
	// HasFrozenShard is set if a shard awaits its settlement, so that any creation may be among its lost commits.
	HasFrozenShard bool
	// IsLongPoll is set by a source that responds only after its own next page, so its reader sends the next request at once.
	IsLongPoll bool
}

// SiteCoverage says how current one site's part of the figures is.
type SiteCoverage struct {
	// Name is set in a sum of all sites.
	Name string
	// AgeMillis is the time from the oldest reading of a responding shard to the arrival of the request. It can be negative.
	AgeMillis int64
	// IsComplete is set if every shard counts as responding.
	IsComplete bool
	// IsFailing is set if no newer reading is expected.
	IsFailing bool
}

// PoolFigures is the part of PoolCounters that a status needs, in less memory. Its details are never modified.
type PoolFigures struct {
	Pool      string
	Limit     int64
	Allocated int64
	Held      int64
	Free      int64
	// FreeBySite is set in a sum of all sites, and adds up to Free. It omits trailing sites that have no record of the pool.
	FreeBySite        []int64
	KnownLimit        int64
	KnownLimitVersion uint64
	// Details is nil if it would be empty.
	Details     *PoolDetails
	AttemptRate float32
	Flags       PoolFlags
}

// PoolFlags is a set of conditions, each of which holds for a sum if it holds for any part.
type PoolFlags uint8

// Pool flags.
const (
	PoolHasRecord PoolFlags = 1 << iota // A row without it replaces one whose shards have lost the pool.
	PoolHasOrigin                       // The figures include those of the pool's origin, which hold its limit.
	PoolIsDeleted
	PoolHasRecentCredit
	PoolHadDetachedHandoff
)

// PoolDetails holds the figures that most pools lack.
type PoolDetails struct {
	IncludedDecreases    []DecreaseTotal
	UnconfirmedDecreases []UnconfirmedDecreases
	Sale                 SaleStatus
	Quarantined          int64
	Placement            *SaleCall
	Parent               string
}

// HasFlag reports whether flag is set.
func (figures *PoolFigures) HasFlag(flag PoolFlags) bool { return figures.Flags&flag != 0 }

func selectFlag(flag PoolFlags, isSet bool) PoolFlags {
	if isSet {
		return flag
	}
	return 0
}

// MakePoolFigures converts the counters of one shard, or a sum of them.
func MakePoolFigures(counters *PoolCounters, hasOrigin bool) PoolFigures {
	known := &counters.KnownLimit
	figures := PoolFigures{
		Pool: counters.Pool, Limit: counters.Limit, Allocated: counters.Allocated, Held: counters.Held, Free: counters.Free,
		KnownLimit: known.Limit, KnownLimitVersion: known.Version, AttemptRate: counters.AttemptRate,
		Flags: PoolHasRecord | selectFlag(PoolHasOrigin, hasOrigin) | selectFlag(PoolIsDeleted, counters.Deleted) |
			selectFlag(PoolHasRecentCredit, counters.HasRecentCredit) | selectFlag(PoolHadDetachedHandoff, counters.HadDetachedHandoff),
	}
	if len(known.IncludedDecreases)+len(known.UnconfirmedDecreases) > 0 || counters.Sale != (SaleStatus{}) || counters.Quarantined != 0 || counters.Placement != nil || counters.Parent != "" {
		figures.Details = &PoolDetails{known.IncludedDecreases, known.UnconfirmedDecreases, counters.Sale, counters.Quarantined, counters.Placement, counters.Parent}
	}
	return figures
}

// GetCounters is the inverse of MakePoolFigures.
func (figures *PoolFigures) GetCounters() PoolCounters {
	counters := PoolCounters{
		Pool: figures.Pool, Limit: figures.Limit, Allocated: figures.Allocated, Held: figures.Held, Free: figures.Free,
		KnownLimit: KnownLimit{Version: figures.KnownLimitVersion, Limit: figures.KnownLimit}, AttemptRate: figures.AttemptRate,
		Deleted: figures.HasFlag(PoolIsDeleted), HasRecentCredit: figures.HasFlag(PoolHasRecentCredit), HadDetachedHandoff: figures.HasFlag(PoolHadDetachedHandoff),
	}
	if details := figures.Details; details != nil {
		counters.KnownLimit.IncludedDecreases, counters.KnownLimit.UnconfirmedDecreases = details.IncludedDecreases, details.UnconfirmedDecreases
		counters.Sale, counters.Quarantined, counters.Placement, counters.Parent = details.Sale, details.Quarantined, details.Placement, details.Parent
	}
	return counters
}
