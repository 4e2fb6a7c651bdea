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

// poolChange is a call that a later one can supersede.
type poolChange struct {
	pool     string
	sendCall func(context.Context, *client.Client) (isReplayed bool, err error)
	// isInForce reports whether a status has the call's values.
	isInForce func(client.Pool) bool
}

// applyPoolChanges returns the pools whose call was a replay, and whose status has other values.
func applyPoolChanges(remote *remote, verb string, changes []poolChange, timeout time.Duration) (supersededPools []string, err error) {
	replays, err := sendPoolCalls(remote, verb, changes, timeout)
	if err != nil || len(replays) == 0 {
		return nil, err
	}
	time.Sleep(maxStatusAge)
	supersededPools = make([]string, len(replays))
	err = remote.callForEachPool(len(replays), timeout, func(ctx context.Context, connection *client.Client, index int) error {
		replay := replays[index]
		status, err := connection.GetPool(ctx, replay.pool)
		if err != nil {
			return fmt.Errorf("repeated an earlier call, and the current state of pool=%s is unknown: %w", replay.pool, err)
		}
		if !replay.isInForce(status) {
			supersededPools[index] = replay.pool
		}
		return nil
	})
	return slices.DeleteFunc(supersededPools, func(pool string) bool { return pool == "" }), err
}

func printSupersededPools(remote *remote, id string, pools []string) {
	if len(pools) > 0 {
		remote.command.PrintErrf("--id=%s repeats an earlier call, which a later one has superseded in %d pools, such as pool=%q; use a new id\n", id, len(pools), pools[0])
	}
}

// sendPoolCalls applies timeout to each call. It continues after one that is saved with pending sites, or that its pool
// refuses for good, and stops after any other error.
func sendPoolCalls(remote *remote, verb string, changes []poolChange, timeout time.Duration) (replays []poolChange, err error) {
	var successCount atomic.Int64
	errs, replays := make([]error, len(changes)), make([]poolChange, len(changes))
	err = remote.callForEachPool(len(changes), timeout, func(ctx context.Context, connection *client.Client, index int) error {
		switch isReplayed, err := changes[index].sendCall(ctx, connection); {
		case err == nil:
			if successCount.Add(1); isReplayed {
				replays[index] = changes[index]
			}
		case errors.Is(err, client.ErrRightsUnreachable), errors.Is(err, client.ErrPoolNotFound), errors.Is(err, client.ErrInvalidRequest):
			errs[index] = err
		default:
			return fmt.Errorf("pool=%s: %w", changes[index].pool, err)
		}
		return nil
	})
	if err != nil { // The calls in progress may have taken effect.
		verb += " at least"
	}
	if err = errors.Join(err, poolcsv.JoinErrors(slices.DeleteFunc(errs, func(err error) bool { return err == nil }))); err != nil {
		return nil, fmt.Errorf("%s %d of %d pools in every site; the command is safe to repeat:\n%w", verb, successCount.Load(), len(changes), err)
	}
	return slices.DeleteFunc(replays, func(change poolChange) bool { return change.pool == "" }), nil
}
