package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

type batchItem struct {
	Operation string `json:"op"`
	ID        string `json:"id,omitzero"`
	Pool      string `json:"pool,omitzero"`
	Quantity  int64  `json:"quantity,omitzero"`
	TTLMillis int64  `json:"ttl_ms,omitzero"`
	GrantID   string `json:"grant_id,omitzero"`
}

type batchRequest struct {
	Requests []batchItem `json:"requests"`
}

type batchResponse struct {
	Results []struct {
		Status int `json:"status"`
	} `json:"results"`
}

// openNodeSession sends each call as one POST /v1/batch to nodeURL, which forwards the items of other shards.
func (escrowd *escrowdSystem) openNodeSession(nodeURL, idPrefix string) decideFunc {
	var input batchRequest
	var output batchResponse
	return func(ctx context.Context, requests []buyRequest, outcomes []bool) error {
		input.Requests = input.Requests[:0]
		for _, request := range requests {
			id := idPrefix + hex.EncodeToString(request.id[:])
			item := batchItem{Operation: "grant", ID: id, Pool: escrowd.poolNames[request.poolIndex], Quantity: request.quantity, TTLMillis: request.ttl.Milliseconds()}
			if request.isConfirm {
				item = batchItem{Operation: "confirm", GrantID: id}
			}
			input.Requests = append(input.Requests, item)
		}
		for {
			if err := escrowd.exchangeJSON(ctx, http.MethodPost, nodeURL+"/v1/batch", &input, &output); err != nil {
				return err
			}
			if areDecided, err := output.copyOutcomes(outcomes); areDecided || err != nil {
				return err
			}
			if err := sleepUntil(ctx, time.Now().Add(retryDelay)); err != nil {
				return fmt.Errorf("a batch item still has status=503: %w", err)
			}
		}
	}
}

func (response *batchResponse) copyOutcomes(outcomes []bool) (areDecided bool, err error) {
	if len(response.Results) != len(outcomes) {
		return false, fmt.Errorf("the batch has result_count=%d: expected %d", len(response.Results), len(outcomes))
	}
	for index, result := range response.Results {
		switch result.Status {
		case http.StatusOK, http.StatusCreated, http.StatusConflict:
			outcomes[index] = result.Status != http.StatusConflict
		case http.StatusServiceUnavailable:
			return false, nil
		default:
			return false, fmt.Errorf("batch item=%d has status=%d: expected 200, 201, 409 or 503", index, result.Status)
		}
	}
	return true, nil
}

// shardBatch is the part of a call that one shard decides.
type shardBatch struct {
	decide         decideFunc
	requests       []buyRequest
	requestIndexes []int
}

// openHomeSession splits each call by shard, and sends the parts in parallel to the nodes that led
// those shards when the session was opened.
func (escrowd *escrowdSystem) openHomeSession(ctx context.Context) (decideFunc, error) {
	siteClient := escrowd.clients[0]
	cluster, err := siteClient.GetCluster(ctx)
	if err != nil {
		return nil, err
	}
	layout := &topology.Cluster{Sites: []topology.Site{{Name: siteClient.GetSite(), ShardCount: len(cluster.Shards)}}}
	batches := make([]shardBatch, len(cluster.Shards))
	for index, shard := range cluster.Shards {
		nodeIndex := slices.IndexFunc(cluster.Nodes, func(node client.Node) bool { return node.Name == shard.Leader })
		if nodeIndex < 0 {
			return nil, fmt.Errorf("shard=%d has no leader", index)
		}
		batches[index].decide = escrowd.openNodeSession(cluster.Nodes[nodeIndex].URL, siteClient.MakeID(""))
	}
	return func(ctx context.Context, requests []buyRequest, outcomes []bool) error {
		for index, request := range requests {
			shard, err := layout.GetHomeShard(formatGrantID(siteClient, request.id))
			if err != nil {
				return err
			}
			batch := &batches[shard.GetIndex()]
			batch.requests, batch.requestIndexes = append(batch.requests, request), append(batch.requestIndexes, index)
		}
		var group errgroup.Group
		for index := range batches {
			if batch := &batches[index]; len(batch.requests) > 0 {
				group.Go(func() error { return batch.flush(ctx, outcomes) })
			}
		}
		return group.Wait()
	}, nil
}

// flush sends and empties the batch, and stores each outcome at the index of its request in the call.
func (batch *shardBatch) flush(ctx context.Context, callOutcomes []bool) error {
	outcomes := make([]bool, len(batch.requests))
	err := batch.decide(ctx, batch.requests, outcomes)
	for index, requestIndex := range batch.requestIndexes {
		callOutcomes[requestIndex] = outcomes[index]
	}
	batch.requests, batch.requestIndexes = batch.requests[:0], batch.requestIndexes[:0]
	return err
}

// exchangeJSON sends no body if input is nil, and discards the response if output is nil.
func (escrowd *escrowdSystem) exchangeJSON(ctx context.Context, method, url string, input, output any) (err error) {
	var body []byte
	if input != nil {
		if body, err = json.Marshal(input); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := escrowd.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		detail, _ := io.ReadAll(response.Body) // The status is the error; the body only explains it.
		return fmt.Errorf("%s %s returned status=%d: %s", method, url, response.StatusCode, detail)
	}
	if output == nil {
		return nil
	}
	return json.UnmarshalRead(response.Body, output)
}
