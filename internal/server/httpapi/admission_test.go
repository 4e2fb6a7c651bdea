package httpapi

import (
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/base/admission"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func (fixture *fixture) shedFromClass(class admission.Class) {
	fixture.server.backend.(*apitest.Backend).ShedClass.Store(&class)
}

func TestRoutesHaveTheirClass(t *testing.T) {
	expectedClasses := map[string]admission.Class{
		"POST /v1/grants/{id}/confirm": admission.ClassCompletion, "POST /v1/grants/{id}/extensions": admission.ClassCompletion,
		"POST /v1/grants/{id}/releases": admission.ClassCompletion, "POST /v1/grants/{id}/cancel": admission.ClassCompletion,
		"POST /v1/grants": admission.ClassOrder, "POST /v1/ids": admission.ClassOrder,
		"GET /readyz": admission.ClassControl, "GET /metrics": admission.ClassControl, "GET /v1/stream": admission.ClassControl,
		"GET /v1/cluster": admission.ClassControl, "POST /v1/pools/{pool}/close": admission.ClassControl,
		"GET /v1/pools": admission.ClassRead, "GET /v1/pools/{pool}": admission.ClassRead, "GET /v1/grants/{id}": admission.ClassRead,
	}
	for _, route := range routes {
		if name := route.Method + " " + route.Pattern; route.class == expectedClasses[name] {
			delete(expectedClasses, name)
		}
	}
	if len(expectedClasses) > 0 {
		t.Errorf("routes=%v are missing, or have another class", expectedClasses)
	}
}

func TestCompletionsPassWhileOrdersAreShed(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	fixture.shedFromClass(admission.ClassOrder)
	fixture.sendCall("POST /v1/grants/a/confirm", "").assertContains(t, 200, "")
	fixture.sendCall("POST /v1/batch", `{"requests":[`+grantLine+`]}`).assertContains(t, 503, `"reason":"overloaded"`)
	mixed := fixture.sendCall("POST /v1/batch", `{"requests":[`+grantLine+","+cancelLine+`]}`)
	mixed.assertContains(t, 200, `{"results":[{"status":503,"body":`+problemOverloaded.prefix)
	mixed.assertContains(t, 200, `},{"status":200,`)
	if requests := fixture.takeRequests(); len(requests) != 2 {
		t.Errorf("the backend got requests=%+v, expected the confirm and the cancel", requests)
	}
}

func TestStreamShedsByClass(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	stream := fixture.openStream("")
	fixture.shedFromClass(admission.ClassRead)
	stream.sendLines(getLine, grantLine)
	stream.assertNextLine(`{"index":0,"status":503,`)
	stream.assertNextLine(`{"index":1,"status":201,`)
	fixture.shedFromClass(admission.ClassOrder)
	stream.sendLines(getLine, grantLine, `{"op":"confirm","grant_id":"a"}`, grantLine)
	stream.assertNextLine(`{"index":2,"count":2,"status":503,`)
	stream.assertNextLine(`{"index":5,"status":503,`)
	stream.assertNextLine(`{"index":4,"status":200,`)
}

func FuzzScanClassMatchesTheParser(f *testing.F) {
	for _, line := range []string{
		grantLine, cancelLine, getLine, `{"grant_id":"op", "op" : "confirm"}`, `{"op":"extend","grant_id":"shop","id":"e","ttl_ms":1000}`,
		`{"op":"release","grant_id":"a"}`, `{"id":"op","pool":"cancel","op":"grant","quantity":1}`, `op"`, `"op":`,
	} {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, line string) {
		class := scanClass([]byte(line))
		request, _, err := new(bodyDecoder).parseStreamCall([]byte(line))
		if expected := request.Operation.GetClass(); err == nil && !strings.Contains(line, `\`) && class != expected {
			t.Errorf("line=%s has class=%d, expected %d", line, class, expected)
		}
	})
}
