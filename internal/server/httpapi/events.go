package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/eventfeed"
)

const eventsPath = "/v1/events"

func (server *Server) handleEvents(exchange *Exchange) {
	query, err := server.parseEventQuery(exchange)
	if err != nil {
		server.rejectInvalid(exchange, err)
		return
	}
	if scope := exchange.scope; scope.IsRestricted() {
		query.IsHidden = func(event eventfeed.Event) bool { return !isEventInScope(scope, event.Event) }
	}
	isAdmitted := true
	query.AdmitWait = func() bool {
		isAdmitted = server.admitLongPoll(exchange)
		return isAdmitted && !exchange.GetSocket().HasPeerClosed()
	}
	page, err := server.feed.ReadPage(query, exchange.http.Done())
	if !isAdmitted { // A consumer would repeat an empty page at once.
		server.rejectExcessRead(exchange)
		return
	}
	if !server.authorize(exchange, credentials.RoleRead) { // The token may have been revoked during the wait.
		return
	}
	cluster := server.backend.GetCluster()
	siteName := cluster.Sites[query.SiteIndex].Name
	if err != nil {
		problem := problemInvalidRequest
		if errors.Is(err, eventfeed.ErrEndUnknown) {
			problem = refusals[protocol.CodeHomeUnreachable].problem
		}
		server.Reject(exchange, problem, fmt.Sprintf("cursor=%.*q with site=%s: %v", maxExcerptLength, query.Cursor, siteName, err))
		return
	}
	document := api.EventPage{Events: make([]api.Event, len(page.Events)), NextCursor: page.NextCursor, Complete: page.Complete}
	var eventID []byte
	for index, event := range page.Events {
		eventID = strconv.AppendInt(append(append(eventID[:0], siteName...), '/'), int64(event.Shard.GetIndex()), 10)
		eventID = strconv.AppendUint(append(eventID, ':'), event.Position, 10)
		document.Events[index] = convertEvent(string(eventID), event.Event)
	}
	exchange.WriteEventPage(document)
}

// WriteEventPage responds with page.
func (exchange *Exchange) WriteEventPage(page api.EventPage) { exchange.writeDocument(page) }

func (server *Server) parseEventQuery(exchange *Exchange) (query eventfeed.Query, siteErr error) {
	query = eventfeed.Query{SiteIndex: server.backend.GetNodeID().GetSiteIndex(), Cursor: exchange.query.Get("cursor")}
	if name := exchange.query.Get("site"); name != "" {
		query.SiteIndex = slices.IndexFunc(server.backend.GetCluster().Sites, func(site topology.Site) bool { return site.Name == name })
		if query.SiteIndex < 0 {
			siteErr = unlistedError{fmt.Errorf("site=%.*q is not a site of this cluster", maxExcerptLength, name)}
		}
	}
	var limitErr, waitErr error
	query.Limit, limitErr = exchange.parseQueryInteger("limit", api.DefaultEventLimit, 1, api.MaxEventLimit)
	query.WaitTime, waitErr = exchange.ParseWaitTime()
	return query, cmp.Or(siteErr, limitErr, waitErr)
}

// ParseWaitTime returns the query parameter wait_ms, or 0 if it is absent.
func (exchange *Exchange) ParseWaitTime() (time.Duration, error) {
	waitMillis, err := exchange.parseQueryInteger("wait_ms", 0, 0, int(api.MaxEventWaitTime.Milliseconds()))
	return time.Duration(waitMillis) * time.Millisecond, err
}
