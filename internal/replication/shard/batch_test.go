package shard

import (
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/storage/recordlog"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func TestBatchFindsTheLastPutOfEachKey(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		reused := newBatch()
		for _, putCount := range rapid.SliceOfN(rapid.IntRange(0, 200), 1, 6).Draw(t, "putCounts") {
			keyCount, expected := rapid.IntRange(1, 200).Draw(t, "keyCount"), map[string]string{}
			// Both keys of an id start at one slot.
			formatKey := func(index int) string { return "\x13"[:index%2] + strconv.Itoa(index/2) }
			for index := range putCount {
				key, value := formatKey(index%keyCount), strconv.Itoa(index)
				reused.putRecord(key, []byte(value))
				expected[key] = value
			}
			for index := range 200 {
				key := formatKey(index)
				if _, value, found := reused.findRecord(hashBatchKey(key), key); string(value) != expected[key] || found != (expected[key] != "") {
					t.Fatalf("key=%q: value=%q and found=%t, expected %q", key, value, found, expected[key])
				}
				if id, kind := recordlog.SplitKey(key); expected[key] != "" && reused.getKinds(hashBatchKey(id))>>kind&1 == 0 {
					t.Fatalf("the kinds of id=%q lack key=%q", id, key)
				}
			}
			reused.reset()
		}
	})
}

func TestBatchComparesKeysOfOneHash(t *testing.T) {
	filled := newBatch()
	filled.putRecord("present", nil)
	if _, _, found := filled.findRecord(hashBatchKey("present"), "absent"); found {
		t.Error("an absent key was found")
	}
}
