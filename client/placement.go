package client

import (
	"context"
	"net/http"
)

// Placement says which sites hold a pool's free units.
type Placement struct {
	// ID is scoped to the pool, like those of OpenPool and ClosePool. A repeat does not undo a later placement.
	ID   string `json:"id"`
	Pool string `json:"-"`
	// SiteWeights gives each site's relative share, which is 0 for a site that it omits. If it is empty, the units follow demand.
	SiteWeights map[string]int64 `json:"site_weights"`
}

type placementResult struct {
	Pool string `json:"pool"`
}

func (result *placementResult) isRecognized() bool { return result.Pool != "" }

// PlacePool returns once every site has the placement. The units move within 5 s of that. ErrRightsUnreachable means that
// the call is saved, and in force except in its PendingSites.
func (client *Client) PlacePool(ctx context.Context, placement Placement) (replayed bool, err error) {
	result, err := client.executeCall(ctx, makePoolCall(http.MethodPut, placement.Pool, "/placement", placement, &placementResult{}))
	return isReplayed(result.header), err
}
