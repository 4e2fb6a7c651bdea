package dashboard

import (
	"reflect"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/poolview"
)

func makeSchedule(windows ...protocol.Window) protocol.SaleStatus {
	return protocol.SaleStatus{LastCall: &protocol.SaleCall{IsSchedule: true, Windows: windows}}
}

func TestAvailabilityIncludesAncestorsAndSchedules(t *testing.T) {
	const nowMillis = 100
	presale := makeSchedule(protocol.Window{Channel: "club", OpensAtMillis: 50, ClosesAtMillis: 150}, protocol.Window{OpensAtMillis: 200})
	for name, test := range map[string]struct {
		sectionSale protocol.SaleStatus
		tour        poolview.PoolStatus
		expected    Availability
	}{
		"open":         {tour: poolview.PoolStatus{Available: 90, Complete: true}, expected: Availability{Available: 10, IsComplete: true}},
		"full tour":    {tour: poolview.PoolStatus{Complete: true}, expected: Availability{LimitingAncestor: "tour", IsComplete: true}},
		"partial tour": {tour: poolview.PoolStatus{Available: 4}, expected: Availability{Available: 4, LimitingAncestor: "tour"}},
		"closed tour": {
			sectionSale: presale, tour: poolview.PoolStatus{Available: 90, Sale: makeSchedule()},
			expected: Availability{Available: 10, IsClosed: true, IsClosedByCall: true, ClosedAncestor: "tour", OpenChannels: []string{}},
		},
		"presale": {
			sectionSale: presale, tour: poolview.PoolStatus{Available: 90},
			expected: Availability{Available: 10, IsClosed: true, IsClosedByCall: true, OpenChannels: []string{"club"}, OpensAtMillis: 200},
		},
		"tour opens during the presale": {
			sectionSale: presale, tour: poolview.PoolStatus{Available: 90, Sale: protocol.SaleStatus{OpensAtMillis: 120}},
			expected: Availability{Available: 10, IsClosed: true, ClosedAncestor: "tour", OpenChannels: []string{}, OpensAtMillis: 120, OpeningChannel: "club"},
		},
	} {
		test.tour.Name = "tour"
		pools := map[string]poolview.PoolStatus{"venue": {Name: "venue", Parent: "tour", Available: 50, Complete: true}, "tour": test.tour}
		section := poolview.PoolStatus{Name: "section", Parent: "venue", Available: 10, Complete: true, Sale: test.sectionSale}
		ancestors := readAncestors([]poolview.Distribution{{PoolStatus: section}}, func(names []string) []poolview.Distribution {
			return []poolview.Distribution{{PoolStatus: pools[names[0]]}}
		})
		if actual := computeAvailability(section, ancestors, nowMillis); !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("%s: got %+v, expected %+v", name, actual, test.expected)
		}
	}
}
