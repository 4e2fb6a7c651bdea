package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
)

func makeTwoSiteLayout(respondingNode string) Cluster {
	return Cluster{
		ID: "test", Node: respondingNode, Sites: []Site{{Name: "fra", ShardCount: 1}, {Name: "iad", ShardCount: 1}},
		Nodes: []Node{{Name: "fra-0", Site: "fra"}, {Name: "iad-0", Site: "iad"}},
	}
}

// startMockBalancer serves the layout, and passes every other request to handleRequest.
func startMockBalancer(t *testing.T, cluster Cluster, isDown *atomic.Bool, handleRequest http.HandlerFunc) (baseURL string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch writer.Header().Set("Content-Type", contentTypeJSON); {
		case isDown.Load():
			writer.WriteHeader(http.StatusServiceUnavailable)
		case request.URL.Path == "/v1/cluster":
			_ = json.MarshalWrite(writer, cluster)
		default:
			handleRequest(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestDefaultFeedIsAlwaysThatOfTheFirstEndpoint(t *testing.T) {
	var isFirstDown, isSecondDown atomic.Bool
	echoSite := func(writer http.ResponseWriter, request *http.Request) {
		_ = json.MarshalWrite(writer, EventPage{NextCursor: request.URL.Query().Get("site")})
	}
	isFirstDown.Store(true)
	client, err := Connect(t.Context(), Config{Endpoints: []string{
		startMockBalancer(t, makeTwoSiteLayout("fra-0"), &isFirstDown, echoSite), startMockBalancer(t, makeTwoSiteLayout("iad-0"), &isSecondDown, echoSite),
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if page, err := client.ReadEvents(ctx, EventQuery{}); !errors.Is(err, ErrUnavailable) {
		t.Errorf("got site=%q and err=%v while the site is unknown, expected ErrUnavailable", page.NextCursor, err)
	}
	for _, isDown := range []bool{false, true} {
		isFirstDown.Store(isDown)
		if page, err := client.ReadEvents(t.Context(), EventQuery{}); err != nil || page.NextCursor != "fra" {
			t.Errorf("isFirstDown=%t: got site=%q and err=%v, expected fra", isDown, page.NextCursor, err)
		}
	}
}

func TestBalancerLinkToAnAddedNodeKeepsItsSite(t *testing.T) {
	cluster := makeTwoSiteLayout("fra-0")
	client := &Client{endpoints: []string{"http://fra.invalid", "http://iad.invalid"}, site: "fra"}
	client.router, _ = newRouter(client, cluster, true, 0)
	for index, link := range client.router.balancerLinks {
		link.setNodeName(cluster.Nodes[index%2].Name)
		link.isOpen.Store(true)
	}
	link := client.router.balancerLinks[0]
	link.setNodeName("fra-1")
	if client.router.updateIDSites(); (*client.router.idSelectors.Load())[0].siteIndex != 0 {
		t.Error("new ids have left site=fra after a handshake with a node that the layout lacks")
	}
	cluster.Nodes = append(cluster.Nodes, Node{Name: "fra-1", Site: "fra"})
	if err := client.router.updateNodes(cluster); err != nil || link.node.Load() != client.router.findNode("fra-1") {
		t.Errorf("got node=%+v and err=%v, expected fra-1 of the new layout", link.node.Load(), err)
	}
}

func TestShardProbeHasTheIDPrefixOfTheToken(t *testing.T) {
	cluster, requests := makeTwoSiteLayout("fra-0"), make(chan string, 1)
	cluster.IDPrefix = "shop-"
	client, err := Connect(t.Context(), Config{Endpoints: []string{startMockBalancer(t, cluster, new(atomic.Bool), func(writer http.ResponseWriter, request *http.Request) {
		if target, _ := url.QueryUnescape(request.RequestURI); strings.Contains(target, "probe") {
			select {
			case requests <- target:
			default:
			}
		}
		writer.WriteHeader(http.StatusNotFound)
	})}})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	client.router.table.Load().selectors[0].checkResponsive()
	if request := <-requests; !strings.Contains(request, ":shop-probe") {
		t.Errorf("got request=%s, expected an id with prefix=shop-", request)
	}
}

func TestFirstEndpointThatIsDownHasTheSiteOfItsAddress(t *testing.T) {
	var isDown atomic.Bool
	isDown.Store(true)
	cluster := makeTwoSiteLayout("iad-0")
	cluster.Nodes[0].URL = startMockBalancer(t, cluster, &isDown, http.NotFound)
	client, err := Connect(t.Context(), Config{Endpoints: []string{
		strings.Replace(cluster.Nodes[0].URL, "127.0.0.1", "localhost", 1), startMockBalancer(t, cluster, new(atomic.Bool), http.NotFound),
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if site, err := client.WaitForPreferredSite(ctx); site != "fra" {
		t.Errorf("got site=%q and err=%v, expected fra", site, err)
	}
}
