package httpapi

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/escrowd/escrowd/internal/base/admission"
	"github.com/escrowd/escrowd/internal/server/poolview"
)

const (
	maxPoolPageSize = 10_000
	maxFilterNames  = 1000
	// minListHeadroom exceeds the size of a usual status.
	minListHeadroom = 512
	// repeatableQueryName is the only query parameter that may occur more than once.
	repeatableQueryName = "name"
)

func (server *Server) handleListPools(exchange *Exchange) {
	filter, err := exchange.ParsePoolFilter()
	if err != nil {
		server.Reject(exchange, problemInvalidRequest, err.Error())
		return
	}
	notBefore, hasWaited := server.view.WaitForList(filter)
	// One update of the table wakes every waiting list, and the cost of each is still to come.
	if hasWaited && !server.WaitForAdmission(exchange, admission.ClassRead) {
		return
	}
	if !server.lists.WriteList(exchange, filter, notBefore) {
		server.rejectExcessRead(exchange)
	}
}

func encodePoolPage(table *poolview.Table, filter poolview.PoolFilter, notBefore time.Time) (poolview.PoolPage, []byte) {
	output := []byte(`{"pools":[`)
	page := table.VisitPools(filter, notBefore, func(pool *poolview.Distribution) {
		if cap(output)-len(output) < minListHeadroom {
			output = slices.Grow(output, len(output)+minListHeadroom) // append alone would copy a long list five times.
		}
		output = append(appendDistribution(output, pool), ',')
	})
	output = bytes.TrimSuffix(output, []byte(","))
	output = strconv.AppendBool(append(output, `],"complete":`...), page.Complete)
	if page.NextCursor != "" {
		output = appendString(append(output, `,"next_cursor":`...), formatCursor(page.NextCursor))
	}
	return page, append(output, "}\n"...)
}

// ParsePoolFilter returns the query of GET /v1/pools.
func (exchange *Exchange) ParsePoolFilter() (filter poolview.PoolFilter, err error) {
	filter = poolview.PoolFilter{Prefix: exchange.query.Get("prefix"), Names: exchange.query[repeatableQueryName]}
	if filter.Cursor, err = parseCursor(exchange.query.Get("cursor")); err == nil && exchange.query.Has("limit") {
		filter.Limit, err = exchange.parsePageSize(maxPoolPageSize)
	}
	if err == nil {
		filter.SelectsDeleted, err = exchange.parseBooleanQuery("deleted")
	}
	if filter.SelectsDeleted && len(filter.Names) > 0 {
		return filter, errors.New("query parameters deleted and name exclude each other")
	}
	if len(filter.Names) > maxFilterNames {
		return filter, fmt.Errorf("query parameter name occurs %d times: expected at most %d", len(filter.Names), maxFilterNames)
	}
	if filter.Prefix != "" {
		err = cmp.Or(err, validateName("prefix", filter.Prefix))
	}
	for _, name := range filter.Names {
		err = cmp.Or(err, validateName("name", name))
	}
	return filter, err
}

func formatCursor(name string) string { return base64.RawURLEncoding.EncodeToString([]byte(name)) }

// parseCursor returns the name of a page's first pool, or "" for the first page.
func parseCursor(cursor string) (string, error) {
	name, err := base64.RawURLEncoding.DecodeString(cursor)
	if cursor != "" && (err != nil || validateName("cursor", string(name)) != nil) {
		return "", fmt.Errorf("cursor=%.*q is not the next_cursor of a page", maxExcerptLength, cursor)
	}
	return string(name), nil
}

// parsePageSize returns maxPageSize if the query has no limit.
func (exchange *Exchange) parsePageSize(maxPageSize int) (int, error) {
	return exchange.parseQueryInteger("limit", maxPageSize, 1, maxPageSize)
}
