package httpapi

import (
	"flag"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// proxyFixture is a node with credentials, and a proxy in front of it.
type proxyFixture struct {
	*fixture
	node        *fixture
	proxy       *Proxy
	credentials apitest.Credentials
}

func startProxyFixture(t *testing.T, respond func(protocol.Request) protocol.Response) proxyFixture {
	created, logger := apitest.CreateCredentials(t), slog.New(slog.DiscardHandler)
	node := startConfiguredFixture(t, respond, Config{Logger: logger, Credentials: created.Store})
	node.baseURL, node.client.Transport = "https://"+node.address, &http.Transport{TLSClientConfig: created.TLS}
	proxy, listener := NewProxy(ProxyConfig{Endpoints: []string{node.baseURL}, TLS: created.TLS, Logger: logger, AllowedHosts: []string{testSharedName}}), apitest.Listen(t, &topology.Node{})
	apitest.Serve(t, proxy, listener)
	address := listener.Addr().String()
	return proxyFixture{&fixture{t: t, address: address, baseURL: "http://" + address, client: node.client}, node, proxy, created}
}

func (fixture proxyFixture) formatAuthorization(role credentials.Role) string {
	return "Authorization: Bearer " + fixture.credentials.ReadToken(fixture.t, role)
}

// respondByHash makes the response depend on every field of a request, so a field that the proxy changes shows.
func respondByHash(request protocol.Request) protocol.Response {
	if _, err := apitest.NewCluster(2, "fra", "nyc").GetHomeShard(request.ID); err != nil {
		return protocol.Response{Code: protocol.CodeInvalidRequest}
	}
	response := answerSuccess(request)
	if request.ID == "" && request.Operation != protocol.OperationCreatePool && request.Operation != protocol.OperationDeletePool {
		return response
	}
	query := request.Query
	request.Query, response.Report = nil, nil
	hash := xxhash.Sum64String(fmt.Sprint(request, query))
	// The proxy retries these two until its timeout.
	if code := protocol.Code(hash >> 8 % uint64(2*len(refusals))); code > protocol.CodeOK && int(code) < len(refusals) &&
		code != protocol.CodeHomeUnreachable && code != protocol.CodeTimeout {
		response.Code = code
	}
	response.Replayed, response.Released = hash&1 == 0, int64(hash>>32)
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
		"/v1/grants": {"id", "pool", "quantity", "ttl_ms"}, "/v1/grants/{id}/releases": {"id", "quantity"}, idsPath: {"pool", "count"},
		"/v1/pools/{pool}": {"limit"}, "/v1/pools/{pool}/adjustments": {"id", "delta"},
		"grant": {"id", "pool", "quantity", "ttl_ms"}, "release": {"grant_id", "id", "quantity"}, "confirm": {"grant_id"}, "cancel": {"grant_id"}, "get": {"grant_id"},
	}
	randomIDPattern = regexp.MustCompile(`"@fra/[01]:[A-Z2-7]{26}"`)
)

func drawRareEvent(t *rapid.T, label string) bool { return rapid.IntRange(0, 15).Draw(t, label) == 7 }

func drawObject(t *rapid.T, fieldNames []string, members ...string) string {
	for _, name := range fieldNames {
		value := parityIntegers.Draw(t, name)
		if name == "id" || name == "pool" || name == "grant_id" {
			value = string(appendString(nil, parityNames.Draw(t, name)))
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

func drawBody(t *rapid.T, route *route) string {
	switch {
	case !route.hasBody && !drawRareEvent(t, "hasUnexpectedBody"):
		return ""
	case route.pattern != "/v1/batch":
		return drawObject(t, parityFields[route.pattern])
	}
	items := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) string {
		operation := rapid.SampledFrom([]string{"grant", "release", "confirm", "cancel", "get"}).Draw(t, "op")
		return drawObject(t, parityFields[operation], `"op":"`+operation+`"`)
	}), 0, 8).Draw(t, "items")
	return `{"requests":[` + strings.Join(items, ",") + "]}"
}

func drawTarget(t *rapid.T, route *route) string {
	target, query := route.prefix, url.Values{}
	if route.parameterName != "" {
		name := parityNames.Draw(t, route.parameterName)
		if drawRareEvent(t, "isNameInQuery") {
			query.Set(pathParameterAliases[route.parameterName], name)
			name = protocol.NamePlaceholder
		}
		target += url.PathEscape(name) + route.suffix
	}
	for _, name := range []string{"force", "partial"} {
		if slices.Contains(route.queryNames, name) || drawRareEvent(t, "hasUnknownParameter") {
			query.Set(name, rapid.SampledFrom([]string{"true", "false", "1"}).Draw(t, name))
		}
	}
	return strings.TrimSuffix(target+"?"+query.Encode(), "?")
}

// formatComparable omits what differs between any two calls: new ids, and the order of lines.
func (response testResponse) formatComparable() string {
	lines := strings.FieldsFunc(randomIDPattern.ReplaceAllString(response.body, "ID"), func(character rune) bool { return character == '\n' })
	slices.Sort(lines)
	for _, name := range []string{"Date", "Content-Length"} {
		response.header.Del(name)
	}
	return fmt.Sprint(response.status, response.header, lines)
}

// parityCall is one HTTP request, to be sent to both a node and its proxy.
type parityCall struct {
	requestLine, body string
	headers           []string
	isForbidden       bool
}

func (fixture proxyFixture) drawCall(t *rapid.T, route *route) parityCall {
	role := rapid.SampledFrom([]credentials.Role{credentials.RoleAdmin, route.role, credentials.RoleSell, credentials.RoleRead}).Draw(t, "role")
	call := parityCall{route.method + " " + drawTarget(t, route), drawBody(t, route), []string{fixture.formatAuthorization(role)}, role < route.role}
	if drawRareEvent(t, "hasInvalidToken") {
		call.headers[0] = rapid.SampledFrom([]string{"Other: x", call.headers[0] + "x", strings.Replace(call.headers[0], "Bearer", "Basic", 1)}).Draw(t, "authorization")
	}
	if route.pattern == "/v1/batch" && rapid.Bool().Draw(t, "acceptsLines") {
		call.headers = append(call.headers, "Accept: "+contentTypeJSONLines)
	}
	if drawRareEvent(t, "hasIdempotencyKey") {
		call.headers = append(call.headers, "Idempotency-Key: "+rapid.SampledFrom([]string{"a", `"@fra/1:\"b"`}).Draw(t, "key"))
		call.body = regexp.MustCompile(`"id":\n"[^"]*",`).ReplaceAllString(call.body, "")
	}
	return call
}

// compareResponses fails if the proxy's response differs from the node's.
func (fixture proxyFixture) compareResponses(t rapid.TB, call parityCall) (isSuccess bool) {
	expected, actual := fixture.node.sendCall(call.requestLine, call.body, call.headers...), fixture.sendCall(call.requestLine, call.body, call.headers...)
	if call.isForbidden && actual.status == http.StatusBadRequest {
		return false // A node checks the role before the input, and the proxy after it.
	}
	if actual.formatComparable() != expected.formatComparable() {
		t.Fatalf("%s %s\nproxy: %s\nnode:  %s", call.requestLine, call.body, actual.formatComparable(), expected.formatComparable())
	}
	return actual.status < http.StatusMultipleChoices
}

func TestProxyRespondsLikeNode(t *testing.T) {
	if seed := flag.Lookup("rapid.seed").Value; seed.String() == "0" {
		_ = seed.Set("1")
	}
	fixture := startProxyFixture(t, respondByHash)
	for index := range routes {
		route := &routes[index]
		if fixture.proxy.handlers[index] == nil {
			continue
		}
		calls := rapid.Custom(func(t *rapid.T) parityCall { return fixture.drawCall(t, route) })
		t.Run(route.method+route.pattern, rapid.MakeCheck(func(t *rapid.T) { fixture.compareResponses(t, calls.Draw(t, "call")) }))
		// Most drawn calls are invalid, so a small number of checks may include no success.
		const maxCallCount = 1000
		for seed := 1; !fixture.compareResponses(t, calls.Example(seed)); seed++ {
			if seed == maxCallCount {
				t.Fatalf("none of %d requests to %s %s succeeded", maxCallCount, route.method, route.pattern)
			}
		}
	}
}
