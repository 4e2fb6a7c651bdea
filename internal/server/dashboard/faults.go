package dashboard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
)

const faultTimeout = 5 * time.Second

// ErrNotDevCluster is the response to every fault outside a dev cluster.
var ErrNotDevCluster = errors.New("faults can be injected only into a cluster that escrowd dev runs")

// allowedActions are those that lose no data and that the page can undo.
var allowedActions = []string{"cut", "heal", "pause", "resume"}

// DevCluster is a node's access to the dev cluster that runs it.
type DevCluster struct {
	IsCut     func(fromSite, toSite int) bool
	SendFault func(context.Context, Fault) error
}

// Fault is a fault that the page may request. It omits the supervisor's fields that name files.
type Fault struct {
	Action string   `json:"action"`
	Nodes  []string `json:"nodes"`
	Sites  []string `json:"sites"`
}

// ApplyFault parses a JSON request, and returns once the fault is in force.
func (dashboard *Dashboard) ApplyFault(body []byte) error {
	if dashboard.config.DevCluster == nil {
		return ErrNotDevCluster
	}
	var request Fault
	if err := json.Unmarshal(body, &request, json.RejectUnknownMembers(true)); err != nil {
		return fmt.Errorf("body must be an object with action, and nodes or sites: %w", err)
	}
	if !slices.Contains(allowedActions, request.Action) {
		return fmt.Errorf("action=%.40q must be one of %q", request.Action, allowedActions)
	}
	ctx, cancel := context.WithTimeout(context.Background(), faultTimeout)
	defer cancel()
	return dashboard.config.DevCluster.SendFault(ctx, request)
}
