// Command checkout-go is a small ticket shop with its own order database. It holds carts, takes payments, recovers from its
// own crash, and reconciles its orders with the event feed and the audits.
//
// Start a cluster with `escrowd dev`, then run `go run ./examples/checkout-go DIRECTORY`. Kill it at any point, and run it
// again with the same directory. For a secured cluster, set ESCROWD_URL, ESCROWD_TOKEN (role admin) and SSL_CERT_FILE
// (the cluster's CA).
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

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: checkout-go DIRECTORY")
	}
	if err := runShop(cmp.Or(os.Getenv("ESCROWD_URL"), "http://127.0.0.1:7400"), directoryDatabase(os.Args[1])); err != nil {
		log.Fatal(err)
	}
}

func runShop(url string, database database) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	escrow, err := client.Connect(ctx, client.Config{Endpoints: []string{url}, Token: os.Getenv("ESCROWD_TOKEN")})
	if err != nil {
		return err
	}
	defer escrow.Close()
	shop := &shop{escrow, database}

	show := "example-" + rand.Text() // Only for a new database.
	if err := database.readRow("shop", "show", &show); err != nil {
		return err
	}
	if err := database.writeRow("shop", "show", show); err != nil {
		return err
	}
	seats, parking := show+"-seats", show+"-parking"
	for pool, limit := range map[string]int64{seats: 6, parking: 1} {
		if _, err := escrow.CreatePool(ctx, client.PoolRequest{Name: pool, Limit: limit}); err != nil {
			return err
		}
	}
	if err := shop.finishOrders(ctx); err != nil {
		return err
	}

	// The scarcest pool comes first, because the id is chosen for it.
	cart := []client.Item{{Pool: parking, Quantity: 1}, {Pool: seats, Quantity: 2}}
	// In each round, the second buyer finds the parking pass taken. Only in the last does the first buyer pay.
	for _, isPaid := range []bool{false, true} {
		for range 2 {
			order, err := shop.holdCart(ctx, cart)
			if err == nil && isPaid {
				err = shop.payOrder(ctx, order)
			}
			if problem, _ := errors.AsType[*client.Error](err); errors.Is(err, client.ErrSoldOut) {
				fmt.Printf("%s: %s is sold out, so nothing is held\n", order.Number, problem.Pool)
			} else if err != nil {
				return err
			}
		}
		if err := shop.finishOrders(ctx); err != nil {
			return err
		}
	}
	soldUnits, err := shop.reconcileOrders(ctx, []string{seats, parking})
	if err == nil {
		fmt.Printf("sold %d of 6 seats, by the orders, the feed and the audit\n", soldUnits[seats])
	}
	return err
}
