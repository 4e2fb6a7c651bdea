package protocol

import "testing"

// A sum that drops a field would prove a pool sold out despite an overdraft, or before its opening.
func TestFloorSumKeepsEveryField(t *testing.T) {
	origin := Floor{Count: -5, HasOrigin: true, Sites: MakeSiteSet(0), RequiredSites: MakeSiteSet(2), Sale: SaleStatus{OpensAtMillis: 7}}
	broker := Floor{Count: 3, Sites: MakeSiteSet(1)}
	expected := Floor{Count: -2, HasOrigin: true, Sites: 0b11, RequiredSites: 0b100, Sale: SaleStatus{OpensAtMillis: 7}}
	for _, sum := range []Floor{origin.Add(broker), broker.Add(origin)} {
		if sum != expected {
			t.Errorf("sum=%+v, expected %+v", sum, expected)
		}
	}
}
