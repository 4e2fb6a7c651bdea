package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cli/poolcsv"
)

type poolPlacer struct {
	flags                   *remoteFlags
	id, prefix, weightsText string
	isAutomatic             bool
	siteWeights             map[string]int64
}

func addPoolPlaceCommand(group *cobra.Command, flags *remoteFlags) {
	placer := &poolPlacer{flags: flags}
	command := flags.addCommand(group, "place [POOL]", "Move the free units of a pool, or of all with --prefix, to the sites of --site-weights", placer.placeSelectedPools)
	command.Args, command.ValidArgsFunction, command.PreRunE = cobra.MaximumNArgs(1), flags.completePoolName, placer.parseArguments
	command.Flags().StringVar(&placer.weightsText, "site-weights", "", "each site's share of the free units, such as fra=8,iad=1")
	command.Flags().BoolVar(&placer.isAutomatic, "automatic", false, "let the free units follow demand again")
	command.Flags().StringVar(&placer.prefix, "prefix", "", "place every pool whose name begins with this")
	command.Flags().StringVar(&placer.id, "id", "", "request id (default: a new one)")
}

func (placer *poolPlacer) parseArguments(_ *cobra.Command, arguments []string) (err error) {
	if (len(arguments) == 0) == (placer.prefix == "") {
		return errors.New("expected either POOL or a non-empty --prefix")
	}
	if placer.isAutomatic == (placer.weightsText != "") {
		return errors.New("expected either --site-weights or --automatic")
	}
	placer.siteWeights, err = poolcsv.ParseSiteWeights("--site-weights", placer.weightsText)
	return err
}

// placeSelectedPools also places the pools of an incomplete list, and then fails.
func (placer *poolPlacer) placeSelectedPools(ctx context.Context, remote *remote, names []string) error {
	var listErr error
	if placer.prefix != "" {
		time.Sleep(maxListStaleness) // The list must have the pools that the previous command created.
		list, err := remote.FindPools(ctx, client.PoolFilter{Prefix: placer.prefix})
		if err != nil {
			return fmt.Errorf("list the pools: %w", err)
		}
		if listErr = requireComplete(list.Complete); len(list.Pools) == 0 {
			return cmp.Or(listErr, fmt.Errorf("no pool's name begins with --prefix=%q", placer.prefix))
		}
		for _, pool := range list.Pools {
			names = append(names, pool.Name)
		}
	}
	document := struct {
		client.Placement
		PlacedCount int `json:"placed"`
	}{client.Placement{ID: remote.resolveScopedID(placer.id), SiteWeights: placer.siteWeights}, len(names)}
	placements := slices.Repeat([]client.Placement{document.Placement}, len(names))
	for index, name := range names {
		placements[index].Pool = name
	}
	if err := placePools(remote, placements, placer.flags.timeout); err != nil {
		return errors.Join(err, listErr)
	}
	result := (&table{header: "ID\tPLACED\tSITE_WEIGHTS"}).addRow(document.ID, len(names), cmp.Or(poolcsv.FormatSiteWeights(placer.siteWeights), "automatic"))
	return errors.Join(remote.printResult(document, result), listErr)
}

// placePools applies timeout to each call. It continues after one that is saved with pending sites, or whose pool does not
// exist, and stops after any other error.
func placePools(remote *remote, placements []client.Placement, timeout time.Duration) error {
	var placedCount atomic.Int64
	errs := make([]error, len(placements))
	group, groupCtx := errgroup.WithContext(remote.command.Context())
	group.SetLimit(importConcurrency)
	for index, placement := range placements {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(groupCtx, timeout)
			defer cancel()
			_, err := remote.PlacePool(ctx, placement)
			switch {
			case err == nil:
				placedCount.Add(1)
			case errors.Is(err, client.ErrRightsUnreachable), errors.Is(err, client.ErrPoolNotFound):
				errs[index] = err
			default:
				return fmt.Errorf("pool=%s: %w", placement.Pool, err)
			}
			return nil
		})
	}
	err := group.Wait()
	if err = errors.Join(err, poolcsv.JoinErrors(slices.DeleteFunc(errs, func(err error) bool { return err == nil }))); err != nil {
		return fmt.Errorf("placed %d of %d pools in every site; the command is safe to repeat:\n%w", placedCount.Load(), len(placements), err)
	}
	return nil
}
