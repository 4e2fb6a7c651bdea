// Package goclient sends traffic through the public Go client. No other part of the promise check imports the product.
package goclient

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/tests/promisecheck/record"
	"github.com/escrowd/escrowd/tests/promisecheck/traffic"
)

const connectTimeout = 30 * time.Second

// Driver has one Go client for each site.
type Driver struct {
	siteClients map[string]*client.Client
}

// Connect connects to every site of endpoints.
func Connect(ctx context.Context, endpoints []traffic.Endpoint, credentials traffic.Credentials) (*Driver, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	siteURLs := map[string][]string{}
	for _, endpoint := range endpoints {
		siteURLs[endpoint.Site] = append(siteURLs[endpoint.Site], endpoint.URL)
	}
	driver := &Driver{map[string]*client.Client{}}
	for site, urls := range siteURLs {
		siteClient, err := client.Connect(ctx, client.Config{Endpoints: urls, Site: site, Token: credentials.Token, TLS: credentials.TLS.Clone()})
		if err != nil {
			driver.Close()
			return nil, fmt.Errorf("connect the Go client to site=%s: %w", site, err)
		}
		driver.siteClients[site] = siteClient
	}
	return driver, nil
}

// GetName implements traffic.Driver.
func (*Driver) GetName() string { return "go-client" }

// SupportsOperation implements traffic.Driver.
func (*Driver) SupportsOperation(operation record.Operation) bool { return senders[operation] != nil }

// SendRequest implements traffic.Driver.
func (driver *Driver) SendRequest(ctx context.Context, endpoint traffic.Endpoint, request record.Request) record.Response {
	return senders[request.Operation](ctx, driver.siteClients[endpoint.Site], request)
}

// Close implements traffic.Driver.
func (driver *Driver) Close() {
	for _, siteClient := range driver.siteClients {
		siteClient.Close()
	}
}

var senders = map[record.Operation]func(context.Context, *client.Client, record.Request) record.Response{
	record.Grant: func(ctx context.Context, escrow *client.Client, request record.Request) record.Response {
		grant, err := escrow.Grant(ctx, client.GrantRequest{
			ID: request.GrantID, Pool: request.Pool, Quantity: request.Quantity, Items: convertItems(traffic.ShuffleItems(request)), TTL: request.GetTTL(),
			AnyOf: request.ListOptions(), MinQuantity: request.MinQuantity, Channel: request.Channel, Reference: request.Reference,
			Durability: client.Durability(request.Durability),
		})
		grant.State, grant.Remaining = "", 0 // The HTTP response has neither.
		for index := range grant.Items {
			grant.Items[index].Remaining = 0
		}
		response := encodeResponse(http.StatusCreated, convertGrant(grant), grant.Version, grant.Replayed, err)
		response.GrantState = string(grant.CurrentState)
		return response
	},
	record.Release: func(ctx context.Context, escrow *client.Client, request record.Request) record.Response {
		release, err := escrow.Release(ctx, client.ReleaseRequest{
			GrantID: request.GrantID, ID: request.ID, Pool: request.Pool, Quantity: request.Quantity, All: request.Quantity == 0,
			Durability: client.Durability(request.Durability),
		})
		return encodeResponse(http.StatusOK, record.Body{Released: release.Released, Remaining: release.Remaining}, release.Version, release.Replayed, err)
	},
	record.Confirm: func(ctx context.Context, escrow *client.Client, request record.Request) record.Response {
		return encodeGrant(escrow.ConfirmWithDurability(ctx, request.GrantID, client.Durability(request.Durability)))
	},
	record.Cancel: func(ctx context.Context, escrow *client.Client, request record.Request) record.Response {
		return encodeGrant(escrow.Cancel(ctx, request.GrantID))
	},
	record.CancelIfHeld: func(ctx context.Context, escrow *client.Client, request record.Request) record.Response {
		return encodeGrant(escrow.CancelIfHeld(ctx, request.GrantID))
	},
	record.Extend: func(ctx context.Context, escrow *client.Client, request record.Request) record.Response {
		return encodeGrant(escrow.Extend(ctx, client.ExtendRequest{GrantID: request.GrantID, ID: request.ID, TTL: request.GetTTL()}))
	},
	record.Amend: func(ctx context.Context, escrow *client.Client, request record.Request) record.Response {
		additions, removals := request.SplitChanges()
		return encodeGrant(escrow.Amend(ctx, client.AmendRequest{
			GrantID: request.GrantID, ID: request.ID, Add: convertItems(additions), Remove: convertItems(removals),
			IfState: client.State(request.IfState), Durability: client.Durability(request.Durability),
		}))
	},
	record.GetGrant: func(ctx context.Context, escrow *client.Client, request record.Request) record.Response {
		return encodeGrant(escrow.GetGrant(ctx, request.GrantID))
	},
}

func convertItems(items []record.Item) (converted []client.Item) {
	for _, item := range items {
		converted = append(converted, client.Item(item))
	}
	return converted
}

func convertGrant(grant client.Grant) record.Body {
	var items record.Items
	for index, item := range grant.Items[:min(len(grant.Items), len(items))] {
		items[index] = record.Item(item)
	}
	return record.Body{
		ID: grant.ID, Pool: grant.Pool, Quantity: grant.Quantity, Outcome: string(grant.Outcome),
		State: string(grant.State), Remaining: grant.Remaining, ExpiresAt: grant.ExpiresAt, Items: items,
	}
}

func encodeGrant(grant client.Grant, err error) record.Response {
	response := encodeResponse(http.StatusOK, convertGrant(grant), grant.Version, grant.Replayed, err)
	response.GrantState = string(grant.CurrentState)
	return response
}

func encodeResponse(status int, body record.Body, version uint64, isReplayed bool, err error) record.Response {
	var detail string
	if problem, isProblem := errors.AsType[*client.Error](err); isProblem {
		status, body, isReplayed = problem.Status, record.Body{Code: problem.Code, Reason: problem.Reason, Pool: problem.Pool}, problem.Replayed
		detail, version = problem.Detail, problem.GrantVersion
	} else if err != nil {
		return record.Response{Error: err.Error()}
	}
	encoded, _ := json.Marshal(struct {
		record.Body
		Detail string `json:"detail,omitzero"`
	}{body, detail})
	return record.Response{Status: status, Body: string(encoded), IsReplayed: isReplayed, GrantVersion: version, IsReencoded: true}
}
