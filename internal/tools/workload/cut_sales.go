package workload

import (
	"fmt"
	"slices"
	"time"
)

// Cuts holds the faults that affect links.
type Cuts []Fault

// SelectCuts returns the cuts and partitions among faults.
func SelectCuts(faults []Fault) Cuts {
	return slices.DeleteFunc(slices.Clone(faults), func(fault Fault) bool { return !fault.Action.AffectsLinks() })
}

// IncludesTime reports whether a link is cut at a time from the start of traffic.
func (cuts Cuts) IncludesTime(at time.Duration) bool {
	for index := range cuts {
		if cut := &cuts[index]; at >= cut.Start.GetDuration() && at < (cut.Start+cut.Duration).GetDuration() {
			return true
		}
	}
	return false
}

// CutSales compares the attempts that arrived during a cut with the ideal central counter.
type CutSales struct {
	// GrantedUnits omits the grants that had to wait until the links healed.
	GrantedUnits int64 `json:"granted_units"`
	IdealUnits   int64 `json:"ideal_units"`
	// AttemptsWithSeats counts those that the ideal counter grants, and UnavailableWithSeats those of them that got a 503.
	AttemptsWithSeats    int64 `json:"attempts_with_seats"`
	UnavailableWithSeats int64 `json:"unavailable_with_seats"`
}

// AddAttempt ignores an attempt that arrived outside cuts. respondedAt is the time of its last response.
func (sales *CutSales) AddAttempt(cuts Cuts, attempt *Attempt, isGranted, wasUnavailable bool, respondedAt time.Duration) {
	if !cuts.IncludesTime(attempt.Arrival) {
		return
	}
	var units int64
	for range attempt.RangePools {
		units += attempt.Quantity
	}
	if isGranted && cuts.IncludesTime(respondedAt) {
		sales.GrantedUnits += units
	}
	if attempt.HasSeats {
		sales.IdealUnits += units
		sales.AttemptsWithSeats++
		if wasUnavailable {
			sales.UnavailableWithSeats++
		}
	}
}

// Merge adds the attempts of another part of the traffic.
func (sales *CutSales) Merge(other CutSales) {
	sales.GrantedUnits += other.GrantedUnits
	sales.IdealUnits += other.IdealUnits
	sales.AttemptsWithSeats += other.AttemptsWithSeats
	sales.UnavailableWithSeats += other.UnavailableWithSeats
}

// GetPercentOfIdeal can exceed 100 if units that the ideal counter granted before a cut were still free.
func (sales CutSales) GetPercentOfIdeal() float64 {
	return 100 * float64(sales.GrantedUnits) / float64(max(sales.IdealUnits, 1))
}

func (sales CutSales) String() string {
	return fmt.Sprintf("%d units granted, %.1f%% of the ideal counter's %d; %d of %d attempts with seats got 503",
		sales.GrantedUnits, sales.GetPercentOfIdeal(), sales.IdealUnits, sales.UnavailableWithSeats, sales.AttemptsWithSeats)
}
