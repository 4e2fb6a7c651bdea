package ledger

import (
	"slices"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/tinylib/msgp/msgp"
	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

// A deletion drops records and leaves their rows, so an id can have several.
func TestEveryHoldHasARowThatIsDueByItsDeadline(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		store, records := newMemoryStore(), map[string]*Record{}
		ledger := loadLedger(t, store)
		ids, millis := rapid.SampledFrom([]string{"a", "b", "a-long-id"}), rapid.Int64Range(1, 1<<20)
		expireHold := func(id string) {
			if records[id] == nil {
				records[id] = &Record{}
			}
			ledger.RemoveHold(id, records[id])
			delete(records, id)
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				if id := ids.Draw(t, "id"); records[id] == nil {
					records[id] = &Record{Pool: poolName, DeadlineMillis: millis.Draw(t, "deadline")}
					ledger.AddHold(id, records[id])
				}
			},
			"addInFormat6": func(t *rapid.T) {
				if id := ids.Draw(t, "id"); records[id] == nil {
					records[id] = &Record{Pool: poolName, DeadlineMillis: millis.Draw(t, "deadline")}
					entry := makeFormat6HoldEntry(id, records[id])
					store.PutRow(entry.Key, appendHoldValue(nil, entry, poolName))
					ledger = loadLedger(t, store)
				}
			},
			"extend": func(t *rapid.T) {
				if id := ids.Draw(t, "id"); records[id] != nil {
					ledger.Extend(id, "extension", records[id], 0, millis.Draw(t, "deadline"))
				}
			},
			"remove": func(t *rapid.T) { expireHold(ids.Draw(t, "id")) },
			"drop":   func(t *rapid.T) { delete(records, ids.Draw(t, "id")) },
			"pop":    func(t *rapid.T) { ledger.PopDueHold(time.Duration(millis.Draw(t, "now")) * time.Millisecond) },
			"reload": func(t *rapid.T) { ledger = loadLedger(t, store) },
			"": func(t *rapid.T) {
				successor := loadLedger(t, &memoryStore{rows: store.rows.Clone()})
				if successor.CountHolds() != ledger.CountHolds() {
					t.Fatalf("holdCount=%d, but rowCount=%d", ledger.CountHolds(), successor.CountHolds())
				}
				listed, cursor := ledger.ListHolds("", 1)
				rest, _ := ledger.ListHolds(cursor, 1000)
				for id := range records {
					if !slices.Contains(append(rest, listed...), id) || !utf8.ValidString(cursor) {
						t.Fatalf("id=%q is not in listed=%q or, from cursor=%q, in rest=%q", id, listed, cursor, rest)
					}
				}
			},
		})
		isPopped := map[string]bool{}
		for id := range ledger.poppedHolds {
			isPopped[id] = true
		}
		for ledger.holds.countEntries() > 0 {
			now := ledger.GetEarliestExpiry()
			id, _ := ledger.PopDueHold(now)
			if record := records[id]; record != nil && !isPopped[id] && now.Milliseconds() > record.DeadlineMillis {
				t.Fatalf("id=%q is due at %v, after deadlineMillis=%d", id, now, record.DeadlineMillis)
			}
			isPopped[id] = true
		}
		for id := range isPopped {
			expireHold(id)
		}
		if listed, _ := ledger.ListHolds("", 1000); len(listed) > 0 || len(records) > 0 || ledger.CountHolds() > 0 {
			t.Fatalf("listed=%q and records=%v remain after every expiry", listed, records)
		}
	})
}

func TestHoldKeysAscendWithTheirDeadlines(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		deadline := rapid.Int64Range(1, 2*initialShardTime.Milliseconds()).Draw(t, "deadline")
		earlier := makeHoldEntry("z", &Record{DeadlineMillis: deadline})
		later := makeHoldEntry("a", &Record{DeadlineMillis: deadline + rapid.Int64Range(1, 1<<40).Draw(t, "delay")})
		if earlier.Key >= later.Key || decodeHoldDeadline(earlier.Key) != deadline {
			t.Fatalf("key=%q does not precede key=%q, or lacks deadline=%d", earlier.Key, later.Key, deadline)
		}
	})
}

func TestRemoveHoldDeletesTheRowOfFormat6(t *testing.T) {
	store, record := newMemoryStore(), &Record{Pool: poolName, DeadlineMillis: 1<<42 + 5000}
	store.PutRow("h\x00\x00\x00'\b\x1dkorder-1", msgp.AppendInt64(nil, record.DeadlineMillis))
	ledger := loadLedger(t, store)
	if expiry := ledger.GetEarliestExpiry(); expiry.Milliseconds() != record.DeadlineMillis {
		t.Fatalf("earliestExpiry=%v, expected deadlineMillis=%d", expiry, record.DeadlineMillis)
	}
	ledger.RemoveHold("order-1", record)
	if ids, _ := ledger.ListHolds("", 1); len(ids) > 0 || ledger.CountHolds() > 0 {
		t.Fatalf("ids=%q and holdCount=%d, expected none", ids, ledger.CountHolds())
	}
}
