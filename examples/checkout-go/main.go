// Command checkout-go sells tickets through a checkout: it holds a cart, extends the hold for the payment, and confirms it.
// A sweeper returns the carts of abandoned orders.
//
// Start a cluster with `escrowd dev`, then run `go run ./examples/checkout-go`. For a secured
// cluster, set ESCROWD_URL, ESCROWD_TOKEN (role admin) and SSL_CERT_FILE (the cluster's CA).
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/escrowd/escrowd/client"
)

const (
	cartTTL      = 2 * time.Minute
	paymentTTL   = 10 * time.Minute
	grantTimeout = 10 * time.Second
)

func main() {
	if err := sellShow(); err != nil {
		log.Fatal(err)
	}
}

func sellShow() error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	escrow, err := client.Connect(ctx, client.Config{
		Endpoints: []string{cmp.Or(os.Getenv("ESCROWD_URL"), "http://127.0.0.1:7400")},
		Token:     os.Getenv("ESCROWD_TOKEN"),
	})
	if err != nil {
		return err
	}
	defer escrow.Close()

	show := "example-" + rand.Text()
	seats, parking := show+"-seats", show+"-parking"
	for pool, limit := range map[string]int64{seats: 6, parking: 1} {
		if _, err := escrow.CreatePool(ctx, client.PoolRequest{Name: pool, Limit: limit}); err != nil {
			return err
		}
	}
	// The scarcest pool comes first, because the id is chosen for it.
	cart := []client.Item{{Pool: parking, Quantity: 1}, {Pool: seats, Quantity: 2}}
	// In each round, the second order finds the parking pass taken. Only in the last does the first order pay.
	for _, isPaid := range []bool{false, true} {
		var orderIDs []string
		for range 2 {
			// Store the id with the order before the grant: it is the only handle on the units.
			id := escrow.NewIDForItems(cart)
			orderIDs = append(orderIDs, id)
			err := holdCart(ctx, escrow, id, cart)
			if err == nil && isPaid {
				err = payOrder(ctx, escrow, id, func() error { return nil })
			}
			if problem, _ := errors.AsType[*client.Error](err); errors.Is(err, client.ErrSoldOut) {
				fmt.Printf("%s: %s is sold out, so nothing is held\n", id, problem.Pool)
			} else if err != nil {
				return err
			}
		}
		if err := sweepOrders(ctx, escrow, orderIDs); err != nil {
			return err
		}
	}

	audit, err := escrow.AuditPool(ctx, seats)
	if err != nil {
		return err
	}
	fmt.Printf("sold %d of %d seats\n", audit.Allocated, audit.Limit)
	return errors.Join(escrow.DeletePool(ctx, seats, true), escrow.DeletePool(ctx, parking, true))
}

// holdCart holds all the items or none. If the process dies, the hold expires by itself.
func holdCart(ctx context.Context, escrow *client.Client, id string, cart []client.Item) error {
	ctx, cancel := context.WithTimeout(ctx, grantTimeout)
	defer cancel()
	_, err := escrow.Grant(ctx, client.GrantRequest{ID: id, Items: cart, TTL: cartTTL})
	return err
}

// payOrder extends the hold first, so that no card is charged for a cart that has expired or is about to.
func payOrder(ctx context.Context, escrow *client.Client, id string, chargeCard func() error) error {
	// Another payment attempt needs another extension id.
	if _, err := escrow.Extend(ctx, client.ExtendRequest{GrantID: id, ID: "payment-1", TTL: paymentTTL}); err != nil {
		return err
	}
	if err := chargeCard(); err != nil {
		return err
	}
	// After ErrExpired or ErrCancelled the payment must be refunded. After an unknown outcome, confirm again.
	grant, err := escrow.Confirm(ctx, id)
	if err == nil && grant.CurrentState != client.StateConfirmed {
		return fmt.Errorf("id=%s was confirmed earlier, but now has state=%s", id, grant.CurrentState)
	}
	return err
}

// sweepOrders ends orders that look abandoned. It is safe while a payment completes, and for a grant whose outcome is unknown.
func sweepOrders(ctx context.Context, escrow *client.Client, ids []string) error {
	for _, id := range ids {
		switch grant, err := escrow.CancelIfHeld(ctx, id); {
		case errors.Is(err, client.ErrConfirmed):
			fmt.Printf("%s: paid, so the sweeper keeps it\n", id)
		case err != nil:
			return fmt.Errorf("id=%s may hold its seats until it expires: %w", id, err)
		case grant.State == client.StateReleased:
			fmt.Printf("%s: abandoned, so the sweeper returns its cart\n", id)
		}
	}
	return nil
}
