package client_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/escrowd/escrowd/client"
)

// growingNode is a mock node of the site fra, whose shard 1 has map version 1.
type growingNode struct{ configuredVersion, servingVersion, bootstrapCount atomic.Uint32 }

func (node *growingNode) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	if request.URL.Path == "/v1/cluster/bootstrap" { // The first two responses come from a node with the old configuration.
		_ = json.MarshalWrite(writer, client.BootstrapStatus{Complete: true, MapVersion: node.bootstrapCount.Add(1) / 3})
		return
	}
	shards := []client.Shard{{Site: "fra"}, {Site: "fra", Index: 1, MapVersion: 1}}[:1+node.configuredVersion.Load()]
	_ = json.MarshalWrite(writer, client.Cluster{
		ID: "test", Node: "fra-0", MapVersion: node.servingVersion.Load(), Shards: shards,
		Sites: []client.Site{{Name: "fra", ShardCount: len(shards)}}, Nodes: []client.Node{{Name: "fra-0", Site: "fra", URL: "http://" + request.Host}},
	})
}

func (node *growingNode) connectClient(t *testing.T) *client.Client {
	server := httptest.NewServer(node)
	t.Cleanup(server.Close)
	connected, err := client.Connect(makeContext(t), client.Config{Endpoints: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(connected.Close)
	return connected
}

func TestBootstrapIgnoresANodeWithAnOlderMap(t *testing.T) {
	node := &growingNode{}
	node.configuredVersion.Store(1)
	if status, err := node.connectClient(t).Bootstrap(makeContext(t)); err != nil || status.MapVersion != 1 {
		t.Errorf("status=%+v, err=%v", status, err)
	}
}

func TestClientRoutesToAListedShardAndNamesItOnlyOnceItServes(t *testing.T) {
	node := &growingNode{}
	connected := node.connectClient(t)
	waitForError := func(id string, expected error) {
		waitUntil(t, "the result for id="+id, func() bool {
			_, err := connected.GetHomeSite(id)
			return errors.Is(err, expected)
		})
	}
	namesAddedShard := func() (isNamed bool) {
		for range 10 {
			isNamed = isNamed || strings.HasPrefix(connected.NewID(), "@fra/1:")
		}
		return isNamed
	}
	waitForError("@fra/1:a", client.ErrInvalidRequest)
	waitForError("@fra/0.1:a", client.ErrUnavailable) // The node may be a former machine.
	node.configuredVersion.Store(1)
	waitForError("@fra/1:a", nil)
	if namesAddedShard() {
		t.Error("a new id names a shard that does not serve")
	}
	node.servingVersion.Store(2) // The node's configuration lacks that version.
	waitForError("@fra/2:a", client.ErrUnavailable)
	waitUntil(t, "a new id names the added shard", namesAddedShard)
}
