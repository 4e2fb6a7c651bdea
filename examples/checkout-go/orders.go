package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/escrowd/escrowd/client"
)

const (
	cartTTL    = 2 * time.Minute
	paymentTTL = 10 * time.Minute
)

// An order's state is saved before the calls that it names. Each is idempotent, so recovery repeats them.
const (
	stateHolding = "holding"
	statePaying  = "paying"
	statePaid    = "paid"
	stateEnded   = "ended"
)

type order struct {
	Number, GrantID, State string
	Items                  []client.Item
}

type shop struct {
	escrow   *client.Client
	database database
}

func (shop *shop) saveState(order *order, state string) error {
	order.State = state
	return shop.database.writeRow("orders", order.Number, order)
}

func (shop *shop) listOrders() ([]order, error) {
	numbers, err := shop.database.listKeys("orders")
	orders := make([]order, len(numbers))
	for index, number := range numbers {
		err = errors.Join(err, shop.database.readRow("orders", number, &orders[index]))
	}
	return orders, err
}

// holdCart holds all the items or none. It saves the id first, because that is the only handle on the units.
func (shop *shop) holdCart(ctx context.Context, items []client.Item) (*order, error) {
	order := &order{Number: "order-" + rand.Text()[:10], GrantID: shop.escrow.NewIDForItems(items), Items: items}
	if err := shop.saveState(order, stateHolding); err != nil {
		return order, err
	}
	_, err := shop.escrow.Grant(ctx, client.GrantRequest{ID: order.GrantID, Items: items, TTL: cartTTL, Reference: order.Number})
	if errors.Is(err, client.ErrSoldOut) {
		if err := shop.saveState(order, stateEnded); err != nil {
			return order, err
		}
	}
	return order, err
}

// payOrder extends the hold first, so that no card is charged for a cart that has expired or is about to.
func (shop *shop) payOrder(ctx context.Context, order *order) error {
	if _, err := shop.escrow.Extend(ctx, client.ExtendRequest{GrantID: order.GrantID, ID: "payment-1", TTL: paymentTTL}); err != nil {
		return err
	}
	if err := shop.saveState(order, statePaying); err != nil {
		return err
	}
	return shop.completePayment(ctx, order)
}

// completePayment leaves the order in statePaying while the outcome of its confirm is unknown.
func (shop *shop) completePayment(ctx context.Context, order *order) error {
	if err := shop.setCharge(order, true); err != nil {
		return err
	}
	grant, err := shop.escrow.Confirm(ctx, order.GrantID)
	if err == nil && grant.CurrentState == client.StateConfirmed {
		return shop.saveState(order, statePaid)
	}
	if err == nil && grant.CurrentState == client.StateUnknown {
		return fmt.Errorf("id=%s has state=unknown: repeat the confirm after the settlement of the recovery", order.GrantID)
	}
	if err != nil && !errors.Is(err, client.ErrExpired) && !errors.Is(err, client.ErrReleased) && !errors.Is(err, client.ErrCancelled) {
		return err
	}
	return shop.refundOrder(order)
}

// refundOrder ends an order that has no seats, and returns any charge.
func (shop *shop) refundOrder(order *order) error {
	var isCharged bool
	if err := shop.database.readRow("charges", order.Number, &isCharged); err != nil {
		return err
	}
	if !isCharged && order.State == stateEnded {
		return nil
	}
	fmt.Printf("%s: its hold has ended, so the payment is refunded\n", order.Number)
	if err := shop.setCharge(order, false); err != nil {
		return err
	}
	return shop.saveState(order, stateEnded)
}

// setCharge stands for a payment provider's charge or refund, with the order number as its idempotency key.
func (shop *shop) setCharge(order *order, isCharged bool) error {
	return shop.database.writeRow("charges", order.Number, isCharged)
}

// finishOrders completes interrupted payments, and returns abandoned carts. A real shop selects the orders that have been
// idle for some minutes.
func (shop *shop) finishOrders(ctx context.Context) error {
	orders, err := shop.listOrders()
	if err != nil {
		return err
	}
	for _, order := range orders {
		switch order.State {
		case statePaying:
			err = errors.Join(err, shop.completePayment(ctx, &order))
		case stateHolding:
			err = errors.Join(err, shop.sweepOrder(ctx, &order))
		case stateEnded: // A sweeper may have overwritten statePaying.
			err = errors.Join(err, shop.refundOrder(&order))
		}
	}
	return err
}

// sweepOrder is safe while a payment completes, and for a grant whose outcome is unknown: that can then never be granted.
func (shop *shop) sweepOrder(ctx context.Context, order *order) error {
	switch grant, err := shop.escrow.CancelIfHeld(ctx, order.GrantID); {
	case errors.Is(err, client.ErrConfirmed):
		return nil
	case err != nil:
		return fmt.Errorf("id=%s may hold its seats until it expires: %w", order.GrantID, err)
	case grant.State == client.StateReleased:
		fmt.Printf("%s: abandoned, so the sweeper returns its cart\n", order.Number)
	}
	return shop.saveState(order, stateEnded)
}
