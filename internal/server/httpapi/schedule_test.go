package httpapi

import (
	"strings"
	"testing"
)

func TestInvalidScheduleNamesItsFieldAndSavesNothing(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	for windows, expected := range map[string]string{
		`null`:                              "windows",
		`{}`:                                "windows={} must be an array",
		`[1]`:                               "must be a JSON object",
		`[null]`:                            "must be a JSON object",
		`[{},{"channel":""}]`:               "windows[1]: channel=",
		`[{"channel":7}]`:                   "windows[0]: channel=",
		`[{"open_at":"2027-03-01T10:00Z"}]`: "open_at",
		`[{"quantity":1}]`:                  "quantity",
		`[{"closes_at":"2027-03-01"}]`:      "windows[0]: closes_at=",
		`[{"opens_at":"2027-03-01T10:00:00Z","closes_at":"2027-03-01T11:00:00+01:00"}]`: "must be after opens_at",
		`[{"channel":"` + strings.Repeat("x", 65) + `"}]`:                               "expected 1 to 64",
		`[{}` + strings.Repeat(",{}", 16) + `]`:                                         "more than 16",
	} {
		fixture.sendCall("PUT /v1/pools/show/schedule", `{"id":"a","windows":`+windows+`}`).assertContains(t, 400, expected)
	}
	fixture.sendCall("PUT /v1/pools/show/schedule", `{"id":"a"}`).assertContains(t, 400, "windows")
	fixture.sendCall("POST /v1/grants", `{"id":"a","pool":"show","quantity":1,"channel":""}`).assertContains(t, 400, "channel=")
	if requests := fixture.takeRequests(); len(requests) > 0 {
		t.Errorf("got requests=%+v, expected none", requests)
	}
	fixture.sendCall("PUT /v1/pools/show/schedule", `{"id":"a","windows":[]}`).assertContains(t, 200, `"windows":[]`)
}
