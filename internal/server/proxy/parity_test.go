package proxy

import (
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json/jsontext"
	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/base/pathname"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/httpapi"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

// respondByHash makes the response depend on every field of a request, so a field that the proxy changes shows.
func respondByHash(request protocol.Request) protocol.Response {
	if _, err := apitest.NewCluster(2, "fra", "nyc").GetHomeShard(request.ID); err != nil {
		return protocol.Response{Code: protocol.CodeInvalidRequest}
	}
	response := apitest.RespondWithSuccess(request)
	if request.ID == "" && request.Operation != protocol.OperationCreatePool && request.Operation != protocol.OperationDeletePool {
		return response
	}
	query, cart := request.Query, request.Cart
	request.Query, request.Cart, response.Report = nil, nil, nil
	hash := xxhash.Sum64String(fmt.Sprint(request, query, cart))
	// The proxy retries these two until its timeout.
	if code := protocol.Code(hash >> 8 % uint64(2*protocol.CodeTimeout)); code > protocol.CodeOK && code <= protocol.CodeTimeout &&
		code != protocol.CodeHomeUnreachable && code != protocol.CodeTimeout {
		response.Code = code
	}
	response.Replayed, response.Released, response.GrantState = hash&1 == 0, int64(hash>>32), protocol.State(hash>>1&3)
	response.Grant.Version = hash >> 3 & 3
	return response
}

var (
	parityNames = rapid.OneOf(
		rapid.SampledFrom([]string{"a", "@fra:a", "@nyc/1:a", "@fra/0:a/b", "@fra/2:a", "@fra/01:a", "@lhr:a", "-", "..", "é/audit", "a?b#c%2F\"\\", strings.Repeat("x", 256)}),
		rapid.StringMatching(`@fra/[01]:[a-z]{1,4}`), rapid.StringN(0, 6, -1),
	)
	parityIntegers = rapid.OneOf(rapid.StringMatching(`[1-9][0-9]{0,2}`), rapid.SampledFrom([]string{"1", "2", "9007199254740991", "0", "-1", "1.5", "null", `"1"`}))
	// parityFields lists the body members of each route and of each batch operation.
	parityFields = map[string][]string{
		"/v1/grants": {"id", "pool", "quantity", "ttl_ms"}, "/v1/grants/{id}/releases": {"id", "pool", "quantity"}, "/v1/ids": {"pool", "count"},
		"/v1/pools/{pool}": {"limit"}, "/v1/pools/{pool}/open": {"id"}, "/v1/pools/{pool}/close": {"id"}, "/v1/pools/{pool}/adjustments": {"id", "delta"},
		"grant": {"id", "pool", "quantity", "ttl_ms"}, "release": {"grant_id", "id", "pool", "quantity"}, "confirm": {"grant_id"}, "get": {"grant_id"},
		"cancel": {"grant_id", "if_state"}, "extend": {"grant_id", "id", "ttl_ms"},
		"/v1/grants/{id}/cancel": {"if_state"}, "/v1/grants/{id}/extensions": {"id", "ttl_ms"}, "/v1/pools/{pool}/placement": {"id"},
		"/v1/pools/{pool}/schedule": {"id", "windows"}, "/v1/grants/{id}/amendments": {"id", "add", "remove", "if_state"},
		"amend": {"grant_id", "id", "add", "remove", "if_state"},
	}
	randomIDPattern = regexp.MustCompile(`"@fra/[01]:[A-Z2-7]{26}"`)
)

func drawRareEvent(t *rapid.T, label string) bool { return rapid.IntRange(0, 15).Draw(t, label) == 7 }

func drawQuotedName(t *rapid.T) string {
	quoted, _ := jsontext.AppendQuote(nil, parityNames.Draw(t, "name")) // The names are valid UTF-8.
	return string(quoted)
}

func drawObject(t *rapid.T, fieldNames []string, members ...string) string {
	if slices.Equal(fieldNames, parityFields["grant"]) {
		fieldNames = rapid.SampledFrom([][]string{fieldNames, {"id", "items", "ttl_ms"}, {"id", "any_of", "quantity"}, {"id", "pool", "quantity", "min_quantity"}}).Draw(t, "fields")
	}
	for _, name := range fieldNames {
		value := parityIntegers.Draw(t, name)
		switch {
		case name == "id" || name == "pool" || name == "grant_id":
			value = drawQuotedName(t)
		case name == "any_of":
			value = "[" + strings.Join(rapid.SliceOfN(rapid.Custom(drawQuotedName), 0, 3).Draw(t, name), ",") + "]"
		case name == "items" || name == "add" || name == "remove":
			items := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) string { return drawObject(t, []string{"pool", "quantity"}) }), 0, 3).Draw(t, name)
			value = "[" + strings.Join(items, ",") + "]"
		case name == "windows" && !drawRareEvent(t, "isNumber"):
			value = `[{"channel":"fans"},{"opens_at":"2027-03-01T10:00:00Z"}]`
		case name == "if_state" && !drawRareEvent(t, "isNumber"):
			value = `"held"`
		}
		if !drawRareEvent(t, "isAbsent") {
			members = append(members, fmt.Sprintf("%q:\n%s", name, value))
		}
	}
	if drawRareEvent(t, "hasExtraMember") {
		members = append(members, rapid.SampledFrom([]string{`"op":"cancel"`, `"timeout_ms":1`, `"grant_id":"b"`, `"quantity":1`, `}`}).Draw(t, "extraMember"))
	}
	return "{" + strings.Join(members, ",") + "}"
}

func drawBody(t *rapid.T, route httpapi.Route) string {
	switch {
	case !route.HasBody && !drawRareEvent(t, "hasUnexpectedBody"):
		return ""
	case route.Pattern != "/v1/batch":
		return drawObject(t, parityFields[route.Pattern])
	}
	items := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) string {
		operation := rapid.SampledFrom([]string{"grant", "release", "confirm", "cancel", "amend", "get"}).Draw(t, "op")
		return drawObject(t, parityFields[operation], `"op":"`+operation+`"`)
	}), 0, 8).Draw(t, "items")
	return `{"requests":[` + strings.Join(items, ",") + "]}"
}

func drawTarget(t *rapid.T, route httpapi.Route) string {
	target, rest, _ := strings.Cut(route.Pattern, "{")
	query := url.Values{}
	if parameterName, suffix, found := strings.Cut(rest, "}"); found {
		name := parityNames.Draw(t, parameterName)
		if drawRareEvent(t, "isNameInQuery") {
			query.Set(map[string]string{"id": "grant_id", "pool": "pool_name"}[parameterName], name)
			name = pathname.Placeholder
		}
		target += url.PathEscape(name) + suffix
	}
	for _, name := range []string{"force", "partial"} {
		if slices.Contains(route.QueryNames, name) || drawRareEvent(t, "hasUnknownParameter") {
			query.Set(name, rapid.SampledFrom([]string{"true", "false", "1"}).Draw(t, name))
		}
	}
	return strings.TrimSuffix(target+"?"+query.Encode(), "?")
}

// formatComparable omits what differs between any two calls: new ids, and the order of lines.
func formatComparable(response apitest.Response) string {
	lines := strings.FieldsFunc(randomIDPattern.ReplaceAllString(response.Body, "ID"), func(character rune) bool { return character == '\n' })
	slices.Sort(lines)
	for _, name := range []string{"Date", "Content-Length"} {
		response.Header.Del(name)
	}
	return fmt.Sprint(response.Status, response.Header, lines)
}

// parityCall is one HTTP request, to be sent to both a node and its proxy.
type parityCall struct {
	requestLine, body string
	headers           []string
	isForbidden       bool
}

func (fixture *fixture) drawCall(t *rapid.T, route httpapi.Route) parityCall {
	role := rapid.SampledFrom([]credentials.Role{credentials.RoleAdmin, route.Role, credentials.RoleSell, credentials.RoleRead}).Draw(t, "role")
	call := parityCall{route.Method + " " + drawTarget(t, route), drawBody(t, route), []string{fixture.formatAuthorization(role)}, role < route.Role}
	if drawRareEvent(t, "hasInvalidToken") {
		call.headers[0] = rapid.SampledFrom([]string{"Other: x", call.headers[0] + "x", strings.Replace(call.headers[0], "Bearer", "Basic", 1)}).Draw(t, "authorization")
	}
	if route.Pattern == "/v1/batch" && rapid.Bool().Draw(t, "acceptsLines") {
		call.headers = append(call.headers, "Accept: application/x-ndjson")
	}
	if drawRareEvent(t, "hasIdempotencyKey") {
		call.headers = append(call.headers, "Idempotency-Key: "+rapid.SampledFrom([]string{"a", `"@fra/1:\"b"`}).Draw(t, "key"))
		call.body = regexp.MustCompile(`"id":\n"[^"]*",`).ReplaceAllString(call.body, "")
	}
	return call
}

// compareResponses fails if the proxy's response differs from the node's.
func (fixture *fixture) compareResponses(t rapid.TB, call parityCall) (isSuccess bool) {
	expected, actual := fixture.node.sendCall(call.requestLine, call.body, call.headers...), fixture.sendCall(call.requestLine, call.body, call.headers...)
	if call.isForbidden && actual.Status == http.StatusBadRequest {
		return false // A node checks the role before the input, and the proxy after it.
	}
	if formatComparable(actual) != formatComparable(expected) {
		t.Fatalf("%s %s\nproxy: %s\nnode:  %s", call.requestLine, call.body, formatComparable(actual), formatComparable(expected))
	}
	return actual.Status < http.StatusMultipleChoices
}

func TestProxyRespondsLikeNode(t *testing.T) {
	fixture := startFixture(t, respondByHash)
	for _, route := range httpapi.ListRoutes() {
		if selectRelayHandler(&route) == nil || strings.HasPrefix(route.Pattern, httpapi.ProfilePath) {
			continue
		}
		calls := rapid.Custom(func(t *rapid.T) parityCall { return fixture.drawCall(t, route) })
		t.Run(route.Method+route.Pattern, func(t *testing.T) {
			propertytest.Check(t, func(t *rapid.T) { fixture.compareResponses(t, calls.Draw(t, "call")) })
		})
		// Most drawn calls are invalid, so a small number of checks may include no success.
		const maxCallCount = 1000
		for seed := 1; !fixture.compareResponses(t, calls.Example(seed)); seed++ {
			if seed == maxCallCount {
				t.Fatalf("none of %d requests to %s %s succeeded", maxCallCount, route.Method, route.Pattern)
			}
		}
	}
}
