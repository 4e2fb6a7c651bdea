package httpapi

import (
	"math/rand/v2"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/valyala/fasthttp"
)

func TestRelayedQueryIsEquivalentAndNoLonger(t *testing.T) {
	route := &routes[slices.IndexFunc(routes, func(route Route) bool { return route.Pattern == "/v1/pools" })]
	random, fragments := rand.New(rand.NewPCG(1, 2)), []string{"a", "/", "%2F", ":", "@", ",", "=", "?", "é", "%C3%A9", "+", " ", "%26", "%25", "%23", "%0A", "|"}
	for range 2000 {
		var pairs []string
		for range 1 + random.IntN(5) {
			pairs = append(pairs, "name="+fragments[random.IntN(len(fragments))]+fragments[random.IntN(len(fragments))])
		}
		received, exchange := "/v1/pools?"+strings.Join(pairs, "&"), &Exchange{http: &fasthttp.RequestCtx{}}
		exchange.http.Request.SetRequestURI(received)
		if err := exchange.parseQuery(route); err != nil {
			t.Fatal(err)
		}
		relayed := exchange.FormatTarget(route)
		parsed, err := url.Parse(relayed)
		if err != nil || len(relayed) > len(received) || strings.Contains(relayed, " ") || !reflect.DeepEqual(parsed.Query(), exchange.query) {
			t.Fatalf("received=%q: got relayed=%q and err=%v", received, relayed, err)
		}
	}
}
