package check

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// decidedResponses lists the statuses and codes for a valid, authorized request on an existing pool.
var decidedResponses = map[record.Operation][]string{
	record.CreatePool:   {"200", "201", "409 pool_deleted"},
	record.OpenPool:     {"200"},
	record.ClosePool:    {"200"},
	record.DeletePool:   {"204", "409 pool_in_use"},
	record.Extend:       {"200", "404 grant_not_found", "409 expired", "409 released", "409 confirmed", "409 cancelled", "409 sold_out"},
	record.CancelIfHeld: {"200", "409 confirmed"},
	record.Schedule:     {"200"},
	record.Amend:        {"200", "409 sold_out", "409 expired", "409 released", "409 cancelled", "409 held", "409 confirmed", "422 release_exceeds_grant", "423 pool_closed"},
	record.ListPools:    {"200"},
	record.ReadFeed:     {"200"},
	record.Adjust:       {"201", "409 sold_out"},
	record.Grant:        {"201", "409 sold_out", "409 cancelled", "422 id_conflict", "423 pool_closed"},
	record.ReuseID:      {"422 id_conflict"},
	record.Confirm:      {"200", "404 grant_not_found", "409 expired", "409 released", "409 cancelled", "409 sold_out"},
	record.Release:      {"200", "404 grant_not_found", "422 release_exceeds_grant"},
	record.Cancel:       {"200"},
	record.GetGrant:     {"200", "404 grant_not_found"},
	record.GetPool:      {"200"},
	record.Audit:        {"200"},
	record.Export:       {"200"},
}

var undecidedResponses = []string{"503 unavailable", "408 request_timeout"}

// parseCall decodes the response, and reports it if the manual does not allow it.
func (checker *checker) parseCall(recorded record.Call) *call {
	parsed := &call{Call: recorded}
	if recorded.Status == 0 || recorded.Status == http.StatusNoContent && recorded.Operation == record.DeletePool {
		return parsed
	}
	err := parsed.parseBody()
	response := strings.TrimSpace(fmt.Sprint(parsed.Status, " ", parsed.body.Code))
	switch {
	case err != nil:
		checker.addViolation(KnownResponses, "malformed body: %v: %v", err, parsed)
	case response == "404 pool_not_found": // See checkMissingPools.
	case checker.repeatsLostResult(parsed):
	case !slices.Contains(decidedResponses[parsed.Operation], response) && !slices.Contains(undecidedResponses, response):
		checker.addViolation(KnownResponses, "unexpected status or code: %v", parsed)
	}
	return parsed
}

func (call *call) parseBody() (err error) {
	switch {
	case call.IsSuccess() && (call.Operation == record.ListPools || call.Operation == record.ReadFeed):
		call.page, err = record.ParsePage(call.Body)
		return err
	case call.Operation != record.Export || !call.IsSuccess():
		call.body, err = record.ParseBody(call.Body)
		return err
	}
	for line := range strings.Lines(call.Body) {
		body, err := record.ParseBody(line)
		if err != nil {
			return err
		}
		call.exportLines = append(call.exportLines, body)
	}
	return nil
}
