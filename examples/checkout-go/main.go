// Command checkout-go sells tickets through a checkout: hold, pay, then confirm or cancel.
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
	holdDuration = 10 * time.Minute
	callTimeout  = 10 * time.Second
)

var errCardDeclined = errors.New("card declined")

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
	if _, err := escrow.CreatePool(ctx, client.PoolRequest{Name: show, Limit: 6}); err != nil {
		return err
	}
	for index, order := range []struct {
		seatCount     int64
		paymentResult error
	}{{4, errCardDeclined}, {4, nil}, {4, nil}, {2, nil}} {
		// The id names the shard that is responding fastest. Store it with the order before the
		// checkout: it is the only handle on the seats.
		id := escrow.NewIDForPool(show)
		switch err := checkOut(ctx, escrow, id, show, order.seatCount, func() error { return order.paymentResult }); {
		case err == nil:
			fmt.Printf("order %d: bought %d seats\n", index, order.seatCount)
		case errors.Is(err, client.ErrSoldOut):
			fmt.Printf("order %d: fewer than %d seats are left\n", index, order.seatCount)
		case errors.Is(err, errCardDeclined):
			fmt.Printf("order %d: card declined, seats returned\n", index)
		default:
			return err
		}
	}

	audit, err := escrow.AuditPool(ctx, show)
	if err != nil {
		return err
	}
	fmt.Printf("sold %d of %d seats\n", audit.Allocated, audit.Limit)
	return escrow.DeletePool(ctx, show, true)
}

// checkOut holds the seats while the buyer pays. If the process dies, the hold expires by itself.
func checkOut(ctx context.Context, escrow *client.Client, id, show string, seatCount int64, chargeCard func() error) error {
	grantContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := escrow.Grant(grantContext, client.GrantRequest{ID: id, Pool: show, Quantity: seatCount, TTL: holdDuration})
	if errors.Is(err, client.ErrSoldOut) {
		return err
	}
	if err == nil {
		err = chargeCard()
	}
	if err != nil {
		// Cancel is right even if the grant's outcome is unknown: it also defeats a late request.
		if _, cancelErr := escrow.Cancel(ctx, id); cancelErr != nil {
			return fmt.Errorf("id=%s may hold its seats until it expires: %w", id, cancelErr)
		}
		return err
	}
	// On client.ErrExpired the seats are gone, and the payment must be refunded.
	_, err = escrow.Confirm(ctx, id)
	return err
}
