package main

import (
	"context"
	"encoding/hex"
	"errors"
	"time"

	"github.com/escrowd/escrowd/client"
)

// openClientSession returns a function for one request per call that is safe for concurrent use.
func (escrowd *escrowdSystem) openClientSession(siteClient *client.Client) decideFunc {
	return func(ctx context.Context, requests []buyRequest, outcomes []bool) (err error) {
		for purchase := &requests[0]; ; {
			if purchase.isConfirm {
				_, err = siteClient.Confirm(ctx, purchase.grantID)
			} else {
				_, err = siteClient.Grant(ctx, escrowd.makeGrantRequest(siteClient, purchase))
			}
			if outcomes[0] = err == nil; isDecided(err) {
				return nil
			}
			if err := waitForRetry(ctx, err); err != nil {
				return err
			}
		}
	}
}

func (escrowd *escrowdSystem) openClientBatchSession(siteClient *client.Client) decideFunc {
	batch := siteClient.NewBatch()
	return func(ctx context.Context, requests []buyRequest, outcomes []bool) error {
		for {
			for index := range requests {
				if purchase := &requests[index]; purchase.isConfirm {
					batch.AddConfirm(purchase.grantID, client.DurabilityLocal)
				} else {
					batch.AddGrant(escrowd.makeGrantRequest(siteClient, purchase))
				}
			}
			var undecidedErr error
			results := batch.Send(ctx)
			for index := range results {
				if outcomes[index] = results[index].Err == nil; !isDecided(results[index].Err) {
					undecidedErr = results[index].Err
				}
			}
			if undecidedErr == nil {
				return nil
			}
			if err := waitForRetry(ctx, undecidedErr); err != nil {
				return err
			}
		}
	}
}

// makeGrantRequest sets purchase.grantID at the first attempt.
func (escrowd *escrowdSystem) makeGrantRequest(siteClient *client.Client, purchase *buyRequest) client.GrantRequest {
	pool := escrowd.poolNames[purchase.poolIndex]
	if escrowd.options.escrowdMode == modeHashed {
		purchase.grantID = formatGrantID(siteClient, purchase.id)
	} else if purchase.grantID == "" {
		purchase.grantID = siteClient.NewIDForPool(pool)
	}
	return client.GrantRequest{ID: purchase.grantID, Pool: pool, Quantity: purchase.quantity, TTL: purchase.ttl}
}

func formatGrantID(siteClient *client.Client, id requestID) string {
	return siteClient.MakeID(hex.EncodeToString(id[:]))
}

func isDecided(err error) bool {
	return err == nil || errors.Is(err, client.ErrSoldOut) || errors.Is(err, client.ErrExpired)
}

// waitForRetry returns err unless the call should be repeated. The client itself retries every other undecided response.
func waitForRetry(ctx context.Context, err error) error {
	if !errors.Is(err, client.ErrRightsUnreachable) || sleepUntil(ctx, time.Now().Add(retryDelay)) != nil {
		return err
	}
	return nil
}
