package httpapi

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"

	"github.com/escrowd/escrowd/internal/server/poolview"
)

const (
	maxPoolPageSize = 10_000
	maxFilterNames  = 1000
	// repeatableQueryName is the only query parameter that may occur more than once.
	repeatableQueryName = "name"
)

func (server *Server) handleListPools(exchange *Exchange) {
	filter, err := exchange.parsePoolFilter()
	if err != nil {
		server.Reject(exchange, problemInvalidRequest, err.Error())
		return
	}
	body, isOverloaded := server.view.EncodePools(filter, encodePoolPage)
	if isOverloaded {
		server.rejectExcessRead(exchange)
		return
	}
	exchange.http.SetContentType(contentTypeJSON)
	exchange.http.Response.SetBodyRaw(body)
}

func encodePoolPage(page poolview.PoolPage) []byte {
	output := []byte(`{"pools":[`)
	for index := range page.Pools {
		if index > 0 {
			output = append(output, ',')
		}
		output = appendPoolStatus(output, &page.Pools[index])
	}
	output = strconv.AppendBool(append(output, `],"complete":`...), page.Complete)
	if page.NextCursor != "" {
		output = appendString(append(output, `,"next_cursor":`...), formatCursor(page.NextCursor))
	}
	return append(output, "}\n"...)
}

func (exchange *Exchange) parsePoolFilter() (filter poolview.PoolFilter, err error) {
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
