package workload

import (
	"testing"
	"time"
)

func TestCutSalesCountOnlyWhatACutCovers(t *testing.T) {
	cuts := SelectCuts([]Fault{{Start: 0, Duration: 5, Action: ActionKill}, {Start: 10, Duration: 10, Action: ActionPartition}})
	var part, sales CutSales
	part.AddAttempt(cuts, &Attempt{Arrival: time.Second, Quantity: 1, HasSeats: true}, true, false, 11*time.Second)
	part.AddAttempt(cuts, &Attempt{Arrival: 11 * time.Second, Quantity: 2, HasSeats: true}, true, false, 12*time.Second)
	part.AddAttempt(cuts, &Attempt{Arrival: 12 * time.Second, Quantity: 4, HasSeats: true}, true, true, 21*time.Second)
	part.AddAttempt(cuts, &Attempt{Arrival: 13 * time.Second, Quantity: 8}, false, true, 21*time.Second)
	sales.Merge(part)
	sales.Merge(part)
	if expected := (CutSales{GrantedUnits: 4, IdealUnits: 12, AttemptsWithSeats: 4, UnavailableWithSeats: 2}); sales != expected {
		t.Errorf("sales=%#v, expected %#v", sales, expected)
	}
}
