package cli

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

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
	names, listErr := selectPools(ctx, remote, names, placer.prefix)
	if len(names) == 0 {
		return listErr
	}
	document := struct {
		client.Placement
		PlacedCount int `json:"placed"`
	}{client.Placement{ID: remote.resolveScopedID(placer.id), SiteWeights: placer.siteWeights}, len(names)}
	placements := slices.Repeat([]client.Placement{document.Placement}, len(names))
	for index, name := range names {
		placements[index].Pool = name
	}
	supersededPools, err := placePools(remote, placements, placer.flags.timeout)
	if err != nil {
		return errors.Join(err, listErr)
	}
	printSupersededPools(remote, document.ID, supersededPools)
	document.PlacedCount -= len(supersededPools)
	result := (&table{header: "ID\tPLACED\tSITE_WEIGHTS"}).addRow(document.ID, document.PlacedCount, cmp.Or(poolcsv.FormatSiteValues(placer.siteWeights), "automatic"))
	return errors.Join(remote.printResult(document, result), listErr)
}

func placePools(remote *remote, placements []client.Placement, timeout time.Duration) (supersededPools []string, err error) {
	changes := make([]poolChange, len(placements))
	for index, placement := range placements {
		changes[index] = poolChange{
			pool: placement.Pool,
			sendCall: func(ctx context.Context, connection *client.Client) (bool, error) {
				return connection.PlacePool(ctx, placement)
			},
			isInForce: func(status client.Pool) bool {
				return maps.Equal(status.SiteWeights, selectPositiveWeights(placement.SiteWeights))
			},
		}
	}
	return applyPoolChanges(remote, "placed", changes, timeout)
}

// selectPositiveWeights returns the weights as a status has them.
func selectPositiveWeights(weights map[string]int64) map[string]int64 {
	weights = maps.Clone(weights)
	maps.DeleteFunc(weights, func(_ string, weight int64) bool { return weight == 0 })
	return weights
}
