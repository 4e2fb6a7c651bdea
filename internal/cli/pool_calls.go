package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cli/poolcsv"
)

// selectPools returns names, or with a prefix the pools that have it. An incomplete list gives both names and an error.
func selectPools(ctx context.Context, remote *remote, names []string, prefix string) ([]string, error) {
	if prefix == "" {
		return names, nil
	}
	time.Sleep(maxListStaleness) // The list must have the pools that the previous command created.
	list, err := remote.FindPools(ctx, client.PoolFilter{Prefix: prefix})
	if err != nil {
		return nil, fmt.Errorf("list the pools: %w", err)
	}
	if err = requireComplete(list.Complete); len(list.Pools) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("no pool's name begins with --prefix=%q", prefix))
	}
	for _, pool := range list.Pools {
		names = append(names, pool.Name)
	}
	return names, err
}

// sendPoolCalls applies timeout to each call. It continues after one that is saved with pending sites, or that its pool
// refuses for good, and stops after any other error.
func sendPoolCalls[Call any](remote *remote, verb string, calls []Call, timeout time.Duration, sendCall func(context.Context, *client.Client, Call) (pool string, err error)) error {
	var successCount atomic.Int64
	errs := make([]error, len(calls))
	err := remote.callForEachPool(len(calls), timeout, func(ctx context.Context, connection *client.Client, index int) error {
		switch pool, err := sendCall(ctx, connection, calls[index]); {
		case err == nil:
			successCount.Add(1)
		case errors.Is(err, client.ErrRightsUnreachable), errors.Is(err, client.ErrPoolNotFound), errors.Is(err, client.ErrInvalidRequest):
			errs[index] = err
		default:
			return fmt.Errorf("pool=%s: %w", pool, err)
		}
		return nil
	})
	if err = errors.Join(err, poolcsv.JoinErrors(slices.DeleteFunc(errs, func(err error) bool { return err == nil }))); err != nil {
		return fmt.Errorf("%s %d of %d pools in every site; the command is safe to repeat:\n%w", verb, successCount.Load(), len(calls), err)
	}
	return nil
}
