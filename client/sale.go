package client

import (
	"context"
	"net/http"
)

type saleCall struct {
	ID string `json:"id"`
}

type saleResult struct {
	Open *bool `json:"open"`
}

func (result *saleResult) isRecognized() bool { return result.Open != nil }

// ClosePool makes new ids of a pool get ErrPoolClosed, and returns once no site sells it. id is scoped to the pool, and a
// repeat does not undo a later call. ErrRightsUnreachable means that the call is saved, and in force except in its PendingSites.
func (client *Client) ClosePool(ctx context.Context, name, id string) (replayed bool, err error) {
	return client.executeSaleCall(ctx, name, "/close", id)
}

// OpenPool is the opposite of ClosePool. It also opens a pool before its OpensAt.
func (client *Client) OpenPool(ctx context.Context, name, id string) (replayed bool, err error) {
	return client.executeSaleCall(ctx, name, "/open", id)
}

func (client *Client) executeSaleCall(ctx context.Context, name, suffix, id string) (replayed bool, err error) {
	result, err := client.executeCall(ctx, makePoolCall(http.MethodPost, name, suffix, saleCall{id}, &saleResult{}))
	return isReplayed(result.header), err
}

// Schedule says when a pool is on sale. Without Windows it never is.
type Schedule struct {
	// ID is scoped to the pool, like those of OpenPool and ClosePool.
	ID      string   `json:"id"`
	Pool    string   `json:"-"`
	Windows []Window `json:"windows"`
}

// SchedulePool overrides a pool's OpensAt and its earlier schedules, opens and closes. It returns like ClosePool.
func (client *Client) SchedulePool(ctx context.Context, schedule Schedule) (replayed bool, err error) {
	result, err := client.executeCall(ctx, makePoolCall(http.MethodPut, schedule.Pool, "/schedule", schedule, &placementResult{}))
	return isReplayed(result.header), err
}
