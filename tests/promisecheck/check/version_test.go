package check

import (
	"fmt"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

func addEventVersion(event string, version int) string {
	return strings.Replace(event, "{", fmt.Sprintf(`{"version":%d,"change_id":"%d",`, version, version), 1)
}

// makeVersionedFixture adds versions to makeCorrectFixture.
func makeVersionedFixture() fixture {
	calls := makeCorrectFixture()
	for name, version := range map[string]uint64{"sale": 1, "replay": 1, "hold": 1, "read held": 1, "refusal": 1, "release": 2, "read sale": 2, "read expired": 2} {
		calls[name].GrantVersion = version
	}
	calls["export"].Body = strings.ReplaceAll(calls["export"].Body, "{", `{"version":2,`)
	setEventVersions(1, 1, 2, 2)(calls)
	return calls
}

func setEventVersions(versions ...int) mutation {
	var events []string
	for index, version := range versions {
		events = append(events, addEventVersion(basicEvents[index], version))
	}
	return setFeed("feed", append(events, basicEvents[len(versions):]...)...)
}

func setVersion(name string, version uint64) mutation {
	return func(calls fixture) { calls[name].GrantVersion = version }
}

func TestEachVersionDefectIsFound(t *testing.T) {
	options := testOptions
	options.HasVersions = true
	if report := makeVersionedFixture().verifyRecord(options); len(report.Violations) > 0 {
		t.Fatal(report)
	}
	for name, mutate := range map[string]mutation{
		"a response has none":              setVersion("refusal", 0),
		"a replay has the current one":     setVersion("replay", 2),
		"a read has an earlier one":        setVersion("read sale", 1),
		"a release keeps it":               combineMutations(setVersion("release", 1), setEventVersions(1, 1, 1, 2)),
		"two states have the same":         setVersion("read expired", 1),
		"an event has another":             setEventVersions(1, 1, 3, 2),
		"an export has an earlier one":     setEventVersions(1, 1, 2, 3),
		"the events of a grant decrease":   setEventVersions(1, 1, 2, 0),
		"the first event has a second one": setEventVersions(1, 2, 2, 2),
	} {
		calls := makeVersionedFixture()
		mutate(calls)
		if report := calls.verifyRecord(options); len(report.Violations[Versions]) == 0 {
			t.Errorf("%s: expected a violation, got %v", name, report)
		}
	}
}

func TestIDOfADeletedPoolMustConflict(t *testing.T) {
	for status, body := range map[int]string{422: `{"code":"id_conflict"}`, 201: `{}`, 409: `{"code":"cancelled"}`} {
		calls := makeCorrectFixture()
		calls.addCall("reuse", 10, record.Request{Operation: record.ReuseID, ID: "deleted", Pool: "p", Quantity: 1}, status, body)
		if report := calls.verifyRecord(testOptions); (len(report.Violations) == 0) != (status == 422) {
			t.Errorf("status=%d: %v", status, report)
		}
	}
}
