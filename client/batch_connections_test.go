package client

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"
)

// A cut can block maxBatchesPerLink batches for each link and batchClass, which exceeds maxHTTPConnections.
func TestBlockedBatchesDelayNoOtherBatch(t *testing.T) {
	t.Parallel()
	const batchCount = maxHTTPConnections + 1
	arrivals := make(chan struct{}, batchCount)
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		arrivals <- struct{}{}
		<-t.Context().Done()
	}))
	t.Cleanup(server.Close)
	client := newClient(Config{}, nil)
	t.Cleanup(client.Close)
	var senders sync.WaitGroup
	t.Cleanup(senders.Wait)
	for index := range batchCount {
		senders.Go(func() {
			if response, err := client.sendChecked(t.Context(), http.MethodPost, server.URL+batchPath, contentTypeJSONLines, nil, nil); err == nil {
				response.Body.Close()
			}
		})
		select {
		case <-arrivals:
		case <-time.After(30 * time.Second):
			t.Fatalf("the batch with index=%d got no connection while the earlier ones were blocked", index)
		}
	}
}
