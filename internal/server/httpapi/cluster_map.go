package httpapi

import (
	"errors"
	"fmt"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/clusterstatus"
)

// unlistedError is a refusal that a newer configuration may contradict.
type unlistedError struct{ error }

// errUnlistedVouchShard needs no confirmed map: a vouch is for one node, on which no shard may serve.
var errUnlistedVouchShard = unlistedError{errors.New("is not in the cluster: expected SITE/INDEX")}

// rejectUnavailable responds with 503, which sends a client to another node.
func (server *Server) rejectUnavailable(exchange *Exchange, err error) {
	server.Reject(exchange, refusals[protocol.CodeHomeUnreachable].problem, err.Error())
}

// rejectInvalid responds with 400, unless err has an unlistedError and the node's configuration may be outdated.
func (server *Server) rejectInvalid(exchange *Exchange, err error) {
	if errors.As(err, new(unlistedError)) {
		status := server.backend.GetStatus()
		if status.KnownMapVersion > status.ConfiguredMapVersion {
			server.rejectUnavailable(exchange, fmt.Errorf("%w, but %w", err, clusterstatus.ErrOutdatedConfiguration))
			return
		}
		if status.IsMapUnconfirmed && !errors.Is(err, errUnlistedVouchShard) {
			server.rejectUnavailable(exchange, fmt.Errorf("%w, but no serving shard has confirmed this node's configuration", err))
			return
		}
	}
	server.Reject(exchange, problemInvalidRequest, err.Error())
}

// admitSiteWeights rejects the request and returns false if its weights name a site that is unknown or does not serve yet.
// No shard of that site would learn of the weights.
func (server *Server) admitSiteWeights(exchange *Exchange, request *protocol.Request) bool {
	if err := exchange.object.err; errors.As(err, new(unlistedError)) {
		server.rejectInvalid(exchange, err)
		return false
	} else if err != nil || request.Query == nil {
		return true
	}
	for siteIndex, weight := range request.Query.SiteWeights {
		if weight == 0 {
			continue
		}
		if err := server.checkSiteServes(siteIndex); err != nil {
			server.rejectUnavailable(exchange, fmt.Errorf("site_weights: %w", err))
			return false
		}
	}
	return true
}

// checkSiteServes returns an error for an added site that may be uncreated.
func (server *Server) checkSiteServes(siteIndex int) error {
	site := &server.backend.GetCluster().Sites[siteIndex]
	if site.MapVersion > 0 && site.MapVersion > server.backend.GetStatus().ServingMapVersion {
		return fmt.Errorf("site=%s is not known to serve; `escrowd cluster status` names the remedy, which for a new site is `escrowd cluster bootstrap`", site.Name)
	}
	return nil
}
