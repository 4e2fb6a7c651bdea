package release

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/timing"
)

func TestRoute(t *testing.T) {
	const roundTrip = 150 * time.Millisecond
	makeBroker := func(rate, spareRate float64, targets ...Target) Router {
		return Router{IsBroker: true, Rate: rate, SpareRate: spareRate, Targets: targets, InvalidationTime: roundTrip, Quantities: 1 << 2}
	}
	makeLocal := func(millis time.Duration) Pending {
		return Pending{Age: millis * time.Millisecond, LocalAge: millis * time.Millisecond}
	}
	busySite := Target{Shard: 7, SpareRate: 1000, RoundTrip: roundTrip}
	for name, test := range map[string]struct {
		router   Router
		pending  Pending
		expected Action
	}{
		"no requests":                         {makeBroker(0, 0), Pending{}, ActionEscalate},
		"few requests":                        {makeBroker(10, 10), Pending{}, ActionCombine},
		"time is left for the invalidation":   {makeBroker(10, 10), makeLocal(160), ActionEscalate},
		"an exact match is likely":            {makeBroker(200, 200), Pending{}, ActionSearch},
		"a later match is almost certain":     {makeBroker(200, 200), makeLocal(190), ActionCombine},
		"other releases take the requests":    {makeBroker(200, 20), makeLocal(190), ActionEscalate},
		"a usual size overruns the budget":    {makeBroker(200, 200), Pending{Units: 2, Age: timing.ReleaseTimeBudget}, ActionSearch},
		"every search ends":                   {makeBroker(200, 200), Pending{Units: 2, Age: MaxSearchTime}, ActionEscalate},
		"an unusual size does not":            {makeBroker(200, 200), makeLocal(310), ActionEscalate},
		"releases outnumber requests":         {makeBroker(200, -500), Pending{OlderCount: 100}, ActionEscalate},
		"another site is much busier":         {makeBroker(10, 10, busySite), Pending{}, ActionRedirect},
		"the own site is busy enough":         {makeBroker(200, 200, busySite), Pending{}, ActionSearch},
		"no time is left for another site":    {makeBroker(0, 0, busySite), Pending{Age: 200 * time.Millisecond}, ActionEscalate},
		"a member with a lease searches":      {Router{Rate: 800, SpareRate: 800}, Pending{}, ActionSearch},
		"a member leaves time for its broker": {Router{Rate: 800, SpareRate: 800}, makeLocal(80), ActionEscalate},
	} {
		decision := test.router.Route(test.pending)
		if decision.Action != test.expected || (decision.Action == ActionRedirect) != (decision.Target == busySite.Shard) {
			t.Errorf("%s: decision=%+v, expected action=%d", name, decision, test.expected)
		}
	}
}
