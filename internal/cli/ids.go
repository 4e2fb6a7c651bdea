package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/escrowd/escrowd/client"
)

const (
	// probedIDCount ids reach several shards of a site, of which some may have stopped.
	probedIDCount = 8
	// idProbeTimeout outlasts an election.
	idProbeTimeout = 2 * time.Second
)

// resolveID returns id, or else a new one.
func (remote *remote) resolveID(ctx context.Context, id string) string {
	if id != "" {
		return id
	}
	id = remote.requestID(ctx)
	// The failure of one node must not move the id to another site, whose orders a split would cut off from the caller.
	if homeSite, _ := remote.GetHomeSite(id); homeSite != remote.GetPreferredSite() {
		id = cmp.Or(remote.findReachableID(ctx, remote.GetPreferredSite()), id)
	}
	return remote.announceID(id)
}

// resolveScopedID is resolveID for an id that is scoped to a grant or a pool, and so has no home of its own.
func (remote *remote) resolveScopedID(id string) string {
	if id != "" {
		return id
	}
	return remote.announceID(rand.Text())
}

// announceID prints a new id before its first use, so that a call whose outcome is unknown can be repeated.
func (remote *remote) announceID(id string) string {
	remote.command.PrintErrf("using --id %s\n", id)
	return id
}

// findReachableID returns a new id of site whose shard has just responded to a read, or "" if it finds none.
func (remote *remote) findReachableID(ctx context.Context, site string) string {
	deadline, _ := ctx.Deadline() // That of --timeout, of which the command's own call keeps half.
	ctx, cancel := context.WithTimeout(ctx, min(idProbeTimeout, time.Until(deadline)/2))
	defer cancel()
	reachableIDs := make(chan string, probedIDCount)
	for range probedIDCount {
		go func() {
			_, key, _ := strings.Cut(remote.NewID(), ":") // It has the id prefix of a restricted token.
			id := "@" + site + ":" + key
			if _, err := remote.GetGrant(ctx, id); errors.Is(err, client.ErrGrantNotFound) {
				reachableIDs <- id
			}
		}()
	}
	select {
	case id := <-reachableIDs:
		return id
	case <-ctx.Done():
		return ""
	}
}

// requestID asks a node, which knows better than a new client which shards serve. The command's own call reports any failure.
func (remote *remote) requestID(ctx context.Context) string {
	response, err := remote.SendRequest(ctx, http.MethodPost, "/v1/ids", nil, []byte("{}"))
	if err != nil {
		return remote.NewID()
	}
	defer response.Body.Close()
	var document struct {
		IDs []string `json:"ids"`
	}
	if json.UnmarshalRead(response.Body, &document) != nil || len(document.IDs) != 1 {
		return remote.NewID()
	}
	return document.IDs[0]
}
