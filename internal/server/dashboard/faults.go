package dashboard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/escrowd/escrowd/internal/server/transport/emulation"
	"github.com/escrowd/escrowd/internal/testing/devcluster"
)

const faultTimeout = 5 * time.Second

// ErrNotDevCluster is the answer to every fault outside a dev cluster.
var ErrNotDevCluster = errors.New("faults can be injected only into a cluster that escrowd dev runs")

// allowedActions are those that lose no data and that the page can undo.
var allowedActions = []string{"cut", "heal", "pause", "resume"}

// DevCluster is a node's access to the dev cluster that runs it.
type DevCluster struct {
	IsCut     func(fromSite, toSite int) bool
	SendFault func(context.Context, devcluster.Fault) error
}

// NewDevCluster connects to the supervisor that runs in directory.
func NewDevCluster(directory string, links *emulation.Table) *DevCluster {
	return &DevCluster{links.IsCut, func(ctx context.Context, fault devcluster.Fault) error {
		return devcluster.SendFault(ctx, directory, fault)
	}}
}

// faultRequest is deliberately not a devcluster.Fault, whose other fields name files.
type faultRequest struct {
	Action string   `json:"action"`
	Nodes  []string `json:"nodes"`
	Sites  []string `json:"sites"`
}

// ApplyFault parses a JSON request, and returns once the fault is in force.
func (dashboard *Dashboard) ApplyFault(body []byte) error {
	if dashboard.config.DevCluster == nil {
		return ErrNotDevCluster
	}
	var request faultRequest
	if err := json.Unmarshal(body, &request, json.RejectUnknownMembers(true)); err != nil {
		return fmt.Errorf("body must be an object with action, and nodes or sites: %w", err)
	}
	if !slices.Contains(allowedActions, request.Action) {
		return fmt.Errorf("action=%.40q must be one of %q", request.Action, allowedActions)
	}
	ctx, cancel := context.WithTimeout(context.Background(), faultTimeout)
	defer cancel()
	return dashboard.config.DevCluster.SendFault(ctx, devcluster.Fault{Action: request.Action, Nodes: request.Nodes, Sites: request.Sites})
}
