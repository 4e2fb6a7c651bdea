package ledger

import (
	"cmp"
	"fmt"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func TestRecordsKeepTheirFieldsAndTime(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		ledger, expected := loadLedger(t, newMemoryStore()), rapid.Make[Record]().Draw(t, "record")
		timeMillis, changeID := rapid.Int64Range(0, 1<<48-1).Draw(t, "time"), rapid.String().Draw(t, "id")
		if expected.Pool == "" && !expected.IsCart() {
			expected.Order = nil // An id without a pool has none.
		}
		expected.PredatesVersions = expected.PredatesVersions || expected.Version == 0
		if order := expected.Order; order != nil {
			order.Choices = append([]string(nil), order.Choices[:min(len(order.Choices), protocol.MaxChoices)]...)
			order.ChoiceCount = len(order.Choices)
		}
		ledger.SetTime(timeMillis)
		ledger.putChange("id", &expected, change{eventType: protocol.EventExtended, id: changeID})
		actual, found, err := ledger.GetRecord("id")
		if len(expected.Items) == 0 {
			expected.Items = actual.Items[:0]
		}
		if !found || err != nil || !reflect.DeepEqual(flattenOrder(actual), flattenOrder(expected)) {
			t.Fatalf("record=%+v found=%t error=%v, expected %+v", actual, found, err, expected)
		}
		if header, _, _, _ := ledger.readRecord("id"); header.timeMillis != timeMillis || string(header.changeID) != changeID {
			t.Fatalf("header=%+v, expected timeMillis=%d and changeID=%q", header, timeMillis, changeID)
		}
	})
}

func TestReleaseWithoutHeaderBelongsOnlyToAGrantThatPredatesHeaders(t *testing.T) {
	store := newMemoryStore()
	ledger := loadLedger(t, store)
	store.PutRecord("id", ledger.encode(&Record{Pool: poolName}))
	store.PutRecord(getReleaseKey("id", ""), ledger.encode(&ReleaseRecord{Released: 1}))
	rewritten, _, _ := ledger.GetRecord("id")
	ledger.PutRecord("id", &rewritten)
	rewritten, _, _ = ledger.GetRecord("id")
	for _, grant := range []Record{rewritten, {Pool: "other"}} {
		if _, found, err := ledger.GetRelease("id", "", &grant); err != nil || found != (grant.Pool == poolName) {
			t.Errorf("grant=%+v: found=%t, error=%v", grant, found, err)
		}
	}
}

func FuzzSplitRecord(f *testing.F) {
	f.Add(loadLedger(f, newLoggedStore()).appendHeader(nil, &Record{Items: []Item{{Pool: "a"}, {Pool: "b"}}}, &change{eventType: protocol.EventReleased, id: "id", pool: "b", units: 2}))
	f.Fuzz(func(t *testing.T, value []byte) {
		header, body, _ := splitRecord(value)
		size := len(body) + len(header.changeID)
		for name := range header.rangePools() {
			size += len(name)
		}
		if size > len(value) {
			t.Fatalf("the parts of value=%x have size=%d", value, size)
		}
	})
}

// flattenOrder makes the empty lists of an Order equal to nil ones.
func flattenOrder(record Record) []any {
	order := *record.getOrder()
	partial := cmp.Or(order.Return, &PartialReturn{})
	partial.Intent.isDirty, order.Return, record.Order = false, nil, nil
	return []any{record, fmt.Sprintf("%+v %+v", order, *partial)}
}
