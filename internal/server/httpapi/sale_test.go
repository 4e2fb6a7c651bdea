package httpapi

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestOpeningTimeIsRFC3339(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	for value, expected := range map[string]string{
		`"2027-03-01T10:00:00+01:00"`: `"opens_at":"2027-03-01T09:00:00.000Z"`,
		`"2027-03-01t10:00:00.0001z"`: `"opens_at":"2027-03-01T10:00:00.001Z"`,
		`null`:                        `"limit":1}`,
	} {
		fixture.sendCall("PUT /v1/pools/show", `{"limit":1,"opens_at":`+value+`}`).assertContains(t, 201, expected)
	}
	for _, value := range []string{`""`, `"2027-03-01T10:00:00"`, `"2027-02-30T10:00:00Z"`, `"1970-01-01T00:00:00Z"`, `"9999-12-31T23:00:00-02:00"`, `1800000000`} {
		fixture.sendCall("PUT /v1/pools/show", `{"limit":1,"opens_at":`+value+`}`).assertContains(t, 400, "opens_at=")
	}
}

func TestSaleCallLeavesASiteWithoutQuorum(t *testing.T) {
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		if request.Query.Shard.GetSiteIndex() == 0 {
			return protocol.Response{Code: protocol.CodeHomeUnreachable}
		}
		return protocol.Response{Code: protocol.CodeRightsUnreachable, Report: &protocol.Report{PendingSites: []string{"fra"}}}
	})
	fixture.sendCall("POST /v1/pools/show/close", "", "Idempotency-Key: a").assertContains(t, 503, `"pending_sites":["fra"]`)
	if requests := fixture.takeRequests(); requests[0].Query.Shard.GetSiteIndex() != 0 || requests[len(requests)-1].Query.SaleCallID != "a" {
		t.Errorf("got requests=%+v, expected the own site first, and one id", requests)
	}
	fixture.sendCall("POST /v1/pools/show/open", "").assertContains(t, 400, "field id is required")
}

func TestClosedPoolInGrantAndBatch(t *testing.T) {
	fixture := startFixture(t, func(protocol.Request) protocol.Response { return protocol.Response{Code: protocol.CodePoolClosed} })
	response, err := validateExample(fixture, loadDescription(t), &routes[0])
	if response.assertContains(t, 423, "pool=show is closed"); err != nil {
		t.Error(err)
	}
	fixture.sendCall("POST /v1/batch", `{"requests":[{"op":"grant","id":"a","pool":"show","quantity":1}]}`).assertContains(t, 200, `"status":423`)
}

func TestSaleCallLeavesAFrozenSite(t *testing.T) {
	for survivorCode, expectedText := range map[protocol.Code]string{protocol.CodeOK: `"open":true`, protocol.CodeHomeUnreachable: `"reason":"recovering"`} {
		fixture := startFixture(t, func(request protocol.Request) protocol.Response {
			if request.Query.Shard.GetSiteIndex() == 0 {
				return protocol.Response{Code: protocol.CodeRecovering}
			}
			return protocol.Response{Code: survivorCode}
		})
		expectedStatus := 503
		if survivorCode == protocol.CodeOK {
			expectedStatus = 200
		}
		fixture.sendCall("POST /v1/pools/show/open", "", "Idempotency-Key: a").assertContains(t, expectedStatus, expectedText)
	}
}
