package disaster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/orderstate"
)

// Lines is the content of the file of `escrowd cluster settle --orders`.
type Lines struct {
	Orders []OrderLine
	Pools  []PoolLine
}

// OrderLine is the last acknowledged state of an order or an adjustment. Its fields are those of protocol.Import.
type OrderLine struct {
	LineNumber   int
	Request      protocol.Request
	State        protocol.OrderState
	OperationIDs []protocol.OperationID
	IsForced     bool
}

// PoolLine is the last acknowledged state of a pool.
type PoolLine struct {
	LineNumber int
	Name       string
	// HasCreation says that the next three fields are those of the creation.
	HasCreation   bool
	CreatedLimit  int64
	Parent        string
	OpensAtMillis int64
	IsDeleted     bool
	// Sale, unless it is nil, has the parameters of the open, close or schedule in force. SaleCallIDs are those of all such calls.
	Sale        *protocol.SaleCall
	SaleCallIDs []string
}

// IsOperatorID reports whether id is that of a grant which holds units for the operator.
func IsOperatorID(id string) bool { return strings.Contains(id, ":"+protocol.OperatorIDLabel) }

// listNamedPools returns the pools of the request and of the state, without their ancestors.
func listNamedPools(request *protocol.Request, state *protocol.OrderState) (pools []string) {
	items := request.ListItems()
	if state != nil {
		items = slices.Concat(items, state.Items)
	}
	for _, item := range items {
		if item.Pool != "" && !slices.Contains(pools, item.Pool) {
			pools = append(pools, item.Pool)
		}
	}
	return pools
}

// isErased reports whether the deletion of all its pools has ended an order.
func (s *settlement) isErased(line *OrderLine) bool {
	pools := listNamedPools(&line.Request, &line.State)
	return line.Request.Operation == protocol.OperationGrant && len(pools) > 0 && !slices.ContainsFunc(pools, func(pool string) bool {
		return !s.getPool(pool).IsDeleted || line.State.Outcome == protocol.OutcomeGranted && !s.areAllDeleted(s.listLineage(pool))
	})
}

func (s *settlement) areAllDeleted(pools []string) bool {
	return !slices.ContainsFunc(pools, func(pool string) bool { return !s.getPool(pool).IsDeleted })
}

// mergeOrderLines returns one line for each id, in the order of their first lines.
func (s *settlement) mergeOrderLines() (merged []*OrderLine, err error) {
	byID := make(map[string]*OrderLine, len(s.options.Lines.Orders))
	var errs []error
	for _, line := range s.options.Lines.Orders {
		known := byID[line.Request.ID]
		if _, err = s.Cluster.GetHomeShard(line.Request.ID); err == nil && known != nil {
			err = s.mergeOrderLine(known, &line)
		} else if err == nil {
			line.OperationIDs = slices.Clip(line.OperationIDs)
			byID[line.Request.ID], merged = &line, append(merged, &line)
		}
		if err != nil && len(errs) < maxListedErrors {
			errs = append(errs, fmt.Errorf("line=%d id=%q: %w", line.LineNumber, line.Request.ID, err))
		}
	}
	return merged, errors.Join(errs...)
}

// mergeOrderLine leaves in known the state of the higher version, and the operation ids of both.
func (s *settlement) mergeOrderLine(known, line *OrderLine) error {
	if !isSameRequest(&known.Request, &line.Request) || known.State.Outcome != line.State.Outcome {
		switch {
		case line.State.Outcome == protocol.OutcomeCancelled || s.isErased(line): // A restricted token closes an id only for its own scope.
		case known.State.Outcome == protocol.OutcomeCancelled || s.isErased(known):
			*known = *line
		default:
			return fmt.Errorf("line=%d has another request or outcome for this id", known.LineNumber)
		}
		return nil
	}
	if known.State.Version == line.State.Version && !orderstate.HasSameContent(&known.State, &line.State) {
		return fmt.Errorf("it has %s, but line=%d has %s", orderstate.Format(&line.State), known.LineNumber, orderstate.Format(&known.State))
	}
	if line.State.Version > known.State.Version {
		known.LineNumber, known.State, known.IsForced = line.LineNumber, line.State, line.IsForced
	} else if line.State.Version == known.State.Version {
		known.IsForced = known.IsForced || line.IsForced
	}
	known.Request.Channel, known.OperationIDs = cmp.Or(known.Request.Channel, line.Request.Channel), append(known.OperationIDs, line.OperationIDs...)
	return nil
}

// isSameRequest lets a missing channel match any, since a token may have added it.
func isSameRequest(left, right *protocol.Request) bool {
	leftCart, rightCart := cmp.Or(left.Cart, &protocol.Cart{}), cmp.Or(right.Cart, &protocol.Cart{})
	return left.Operation == right.Operation && left.TTLMillis == right.TTLMillis && left.Reference == right.Reference &&
		cmp.Or(left.Channel, right.Channel) == cmp.Or(right.Channel, left.Channel) && slices.Equal(left.ListItems(), right.ListItems()) &&
		leftCart.MinQuantity == rightCart.MinQuantity && len(leftCart.Items) == len(rightCart.Items)
}
