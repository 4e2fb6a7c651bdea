package check

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

func formatEvent(eventType, pool string, quantity int, grantID, id string) string {
	previousState := map[string]string{"granted": "none", "held": "none", "released": "confirmed", "extended": "held", "confirmed": "held", "expired": "held"}[eventType]
	return fmt.Sprintf(`{"event_id":%q,"type":%q,"time":"1970-01-01T00:00:30Z","pool":%q,"quantity":%d,"grant_id":%q,"id":%q,"previous_state":%q}`,
		strings.Join([]string{eventType, pool, grantID}, "/"), eventType, pool, quantity, grantID, id, previousState)
}

// basicEvents is the feed of makeCorrectFixture.
var basicEvents = []string{
	formatEvent("granted", "p", 6, "sale", ""),
	formatEvent("held", "p", 3, "hold", ""),
	formatEvent("released", "p", 2, "sale", "r"),
	formatEvent("expired", "p", 3, "hold", ""),
	formatEvent("adjusted", "p", -1, "", "d"),
	formatEvent("created", "p", 10, "", ""),
}

// addFeed adds a consumer that reads the events as one page, and then the end of the feed.
func (calls fixture) addFeed(name string, startSeconds float64, events ...string) {
	request := record.Request{Operation: record.ReadFeed, ID: name, Site: "fra", Quantity: 100}
	calls.addCall(name, startSeconds, request, 200, `{"events":[`+strings.Join(events, ",")+`],"next_cursor":"end","complete":true}`)
	request.Cursor = "end"
	calls.addCall(name+" end", 54, request, 200, `{"events":[],"next_cursor":"end","complete":true}`)
}

func setFeed(name string, events ...string) mutation {
	return func(calls fixture) { calls.addFeed(name, 52, events...) }
}

func omitEvent(events []string, index int) []string {
	return slices.Delete(slices.Clone(events), index, index+1)
}

func TestEachLostOrRepeatedEventIsReported(t *testing.T) {
	for _, test := range []struct {
		makeFixture func() fixture
		events      []string
	}{{makeCorrectFixture, basicEvents}, {makeCheckoutFixture, checkoutEvents}} {
		var defects []plantedDefect
		for index, event := range test.events {
			renamed := strings.Replace(event, `"event_id":"`, `"event_id":"copy-`, 1)
			defects = append(defects,
				plantedDefect{Feed, "event", setFeed("feed", omitEvent(test.events, index)...)},
				plantedDefect{Feed, "but another got", setFeed("second feed", omitEvent(test.events, index)...)},
				plantedDefect{Feed, "delivered twice", setFeed("feed", append(slices.Clone(test.events), event)...)},
				plantedDefect{Feed, "event", setFeed("feed", slices.Insert(slices.Clone(test.events), index, renamed)...)})
		}
		requireViolations(t, test.makeFixture, defects)
	}
}

func TestEachPlantedFeedDefectIsReported(t *testing.T) {
	insertEvent := func(event string) mutation { return setFeed("feed", append([]string{event}, basicEvents...)...) }
	requireViolations(t, makeCorrectFixture, []plantedDefect{
		{Feed, "out of order", setFeed("feed", append(omitEvent(basicEvents, 0), basicEvents[0])...)},
		{Feed, "no call explains", replaceInBody("feed", `"type":"expired"`, `"type":"cancelled"`)},
		{Feed, "no call explains", replaceInBody("feed", `"expired","time":"1970-01-01T00:00:30Z"`, `"expired","time":"1970-01-01T00:00:13Z"`)},
		{Feed, "no call explains", replaceInBody("feed", `"previous_state":"confirmed"`, `"previous_state":"held"`)},
		{Feed, "no call explains", replaceInBody("feed", `"type":"expired"`, `"reference":"other","type":"expired"`)},
		{Feed, "the releases returned", replaceInBody("feed", `"quantity":2`, `"quantity":1`)},
		{Feed, "do not give the last state", setFeed("feed", omitEvent(basicEvents, 3)...)},
		{Feed, "give limit=9 allocated=7 held=3", setFeed("feed", omitEvent(basicEvents, 3)...)},
		{Feed, "an adjustment has", replaceInBody("feed", `"quantity":-1`, `"quantity":1`)},
		{Feed, "one event_id for two", replaceInBody("feed", "held/p/hold", "granted/p/sale")},
		{Feed, "belongs to no request", insertEvent(formatEvent("granted", "p", 1, "phantom", ""))},
		{Feed, "in the feed of site=fra", insertEvent(formatEvent("granted", "p", 1, "@iad:foreign", ""))},
		{Feed, "at most 4 events", func(calls fixture) { calls["feed"].Quantity = 4 }},
		{Feed, "lacks the end", deleteCalls("feed end")},
		{KnownResponses, "unexpected status", insertCall(45, record.Request{Operation: record.ReadFeed, ID: "feed"}, 400, `{"code":"invalid_request"}`)},
	})
}
