package httpapi

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

var exampleBodies = map[string]string{
	"schedulePool":    `{"id":"a","windows":[{"channel":"fans","closes_at":"2027-03-01T10:00:00Z"},{"opens_at":"2027-03-02T10:00:00+01:00"}]}`,
	"grant":           `{"id":"a","pool":"show","quantity":2,"ttl_ms":1000}`,
	"makeIds":         `{"pool":"show","count":2}`,
	"release":         `{"id":"r","quantity":1}`,
	"extend":          `{"id":"e","ttl_ms":1000}`,
	"amend":           `{"id":"e","add":[{"pool":"a","quantity":1}],"remove":[{"pool":"b","quantity":2}],"if_state":"confirmed"}`,
	"confirm":         `{"durability":"remote"}`,
	"cancel":          `{"if_state":"held"}`,
	"createPool":      `{"limit":10,"parent":"venue","site_weights":{"fra":2}}`,
	"openPool":        `{"id":"a"}`,
	"closePool":       `{"id":"a"}`,
	"applyFault":      `{"action":"cut","sites":["fra","nyc"]}`,
	"adjustPool":      `{"id":"a","delta":-1}`,
	"runRecoveryStep": encodeRecoveryStep(),
	"placePool":       `{"id":"a","site_weights":{"fra":2}}`,
	"batch": `{"requests":[{"op":"grant","id":"a","pool":"show","quantity":1},{"op":"release","grant_id":"a"},` +
		`{"op":"grant","id":"b","items":[{"pool":"show","quantity":1}]},{"op":"extend","grant_id":"b","id":"e","ttl_ms":1},` +
		`{"op":"grant","id":"c","any_of":["show","b"],"quantity":1,"min_quantity":1},{"op":"amend","grant_id":"a","id":"e","add":[{"pool":"b","quantity":1}]},` +
		`{"op":"confirm","grant_id":"a"},{"op":"cancel","grant_id":"a"}]}`,
}

func encodeRecoveryStep() string {
	body, _ := (&protocol.Request{Operation: protocol.OperationRecoverNode, Query: &protocol.Query{Recovery: &protocol.RecoveryRequest{}}}).MarshalMsg(nil)
	return string(body)
}

func init() { openapi3filter.RegisterBodyDecoder(recoveryContentType, openapi3filter.FileBodyDecoder) }

func loadDescription(t *testing.T) *openapi3.T {
	description, err := openapi3.NewLoader().LoadFromData(api.OpenAPIDocument)
	if err == nil {
		err = description.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	return description
}

func TestDescriptionListsExactlyTheRoutes(t *testing.T) {
	var described, served []string
	for path, item := range loadDescription(t).Paths.Map() {
		for method := range item.Operations() {
			described = append(described, method+" "+path)
		}
	}
	for _, route := range routes {
		served = append(served, route.Method+" "+route.Pattern)
	}
	slices.Sort(described)
	slices.Sort(served)
	if !slices.Equal(described, served) {
		t.Errorf("described=%q differs from served=%q", described, served)
	}
}

// validateExample sends the route's example request, and validates it and its response.
func validateExample(fixture *fixture, description *openapi3.T, route *Route) (testResponse, error) {
	item := description.Paths.Value(route.Pattern)
	operation := item.GetOperation(route.Method)
	parameters := map[string]string{"id": "a", "pool": "show", "shard": "fra%2F0", "file": "style.css", "profile": "heap"}
	path := route.prefix + parameters[route.parameterName] + route.suffix
	if route.Method == http.MethodDelete {
		path += "?force=true"
	}
	contentType := "application/json"
	if route.Pattern == RecoveryPath {
		contentType = recoveryContentType
	}
	input := &openapi3filter.RequestValidationInput{
		Request:    fixture.makeRequest(route.Method+" "+path, strings.NewReader(exampleBodies[operation.OperationID]), "Content-Type: "+contentType),
		PathParams: parameters,
		Route:      &routers.Route{Spec: description, Path: route.Pattern, PathItem: item, Method: route.Method, Operation: operation},
		Options:    &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, IncludeResponseStatus: true},
	}
	if err := openapi3filter.ValidateRequest(fixture.t.Context(), input); err != nil {
		return testResponse{}, err
	}
	response := fixture.sendRequest(input.Request)
	return response, openapi3filter.ValidateResponse(fixture.t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: response.status, Header: response.header,
		Body: io.NopCloser(strings.NewReader(response.body)), Options: input.Options,
	})
}

func TestSuccessesMatchDescription(t *testing.T) {
	description := loadDescription(t)
	for index := range routes {
		route, fixture := &routes[index], startFixture(t, respondWithSuccess)
		if response, err := validateExample(fixture, description, route); err != nil || response.status >= 300 && response.status != http.StatusUpgradeRequired {
			t.Errorf("%s %s: got status=%d body=%s and err=%v", route.Method, route.Pattern, response.status, response.body, err)
		}
	}
}

func TestEveryRefusalMatchesDescriptionAndReplaysIdentically(t *testing.T) {
	description := loadDescription(t)
	for code := protocol.CodeOK; int(code) < len(refusals); code++ {
		if code > protocol.CodeTooManySaleCalls && refusals[code].problem == nil { // The number is unassigned.
			continue
		}
		var isReplay atomic.Bool
		fixture := startFixture(t, func(protocol.Request) protocol.Response {
			return protocol.Response{Code: code, Replayed: isReplay.Swap(true)}
		})
		original, originalErr := validateExample(fixture, description, &routes[0])
		replay, replayErr := validateExample(fixture, description, &routes[0])
		if err := errors.Join(originalErr, replayErr); err != nil {
			t.Errorf("code=%d: %v", code, err)
		}
		headers := original.header.Get("Idempotent-Replayed") + "," + replay.header.Get("Idempotent-Replayed")
		if replay.status != original.status || replay.body != original.body || headers != ",true" {
			t.Errorf("code=%d: replay=%+v differs from original=%+v", code, replay, original)
		}
	}
}

func TestEveryCallOnAnIDOfADeletedPoolMatchesDescription(t *testing.T) {
	description, routeCount := loadDescription(t), 0
	fixture := startFixture(t, func(protocol.Request) protocol.Response { return protocol.Response{Code: protocol.CodePoolNotFound} })
	for index := range routes {
		if route := &routes[index]; route.parameterName == "id" {
			routeCount++
			if description.Paths.Value(route.Pattern).GetOperation(route.Method).Responses.Value("404") == nil { // The validator accepts a default.
				t.Errorf("%s %s does not list status=404", route.Method, route.Pattern)
			}
			if response, err := validateExample(fixture, description, route); err != nil || response.status != http.StatusNotFound {
				t.Errorf("%s %s: got status=%d and err=%v, expected a described 404", route.Method, route.Pattern, response.status, err)
			}
		}
	}
	if routeCount != 6 {
		t.Errorf("routeCount=%d, expected 6", routeCount)
	}
}

func TestValidationDetectsUndescribedMember(t *testing.T) {
	description := loadDescription(t)
	delete(description.Components.Schemas["Decision"].Value.Properties, "expires_at")
	if _, err := validateExample(startFixture(t, respondWithSuccess), description, &routes[0]); err == nil {
		t.Error("a body with an undescribed member passed")
	}
}
