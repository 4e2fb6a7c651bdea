package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"

	"github.com/valyala/fasthttp"

	"github.com/escrowd/escrowd/internal/base/pathname"
)

// pathParameterAliases maps a path parameter to the query parameter that can hold its value. Proxies
// do not normalise a query.
var pathParameterAliases = map[string]string{"id": "grant_id", "pool": "pool_name"}

// AdmitInput rejects an API request with input that its handler would ignore. Without that input the
// call can do more than was meant: a release without a quantity returns every unit.
func (front *Frontend) AdmitInput(exchange *Exchange, route *Route) bool {
	if !route.isAPI {
		return true
	}
	if route.requiresChunks && !exchange.http.Request.Header.IsHTTP11() {
		front.Reject(exchange, problemHTTPVersion, "an export needs HTTP/1.1, because a truncated HTTP/1.0 response looks complete; in nginx, set proxy_http_version 1.1")
		closeAfterResponse(exchange.http)
		return false
	}
	err := exchange.checkFraming(route)
	if err == nil {
		err = exchange.parseQuery(route)
	}
	if err == nil {
		err = exchange.checkIdempotencyKeys()
	}
	if err == nil {
		err = exchange.checkPreconditions()
	}
	if err == nil && !route.HasBody {
		err = exchange.parseBody().finish()
	}
	if err != nil {
		front.Reject(exchange, problemInvalidRequest, err.Error())
	}
	return err == nil
}

// checkFraming rejects a request that may have a body of undeclared length, which fasthttp treats as empty.
func (exchange *Exchange) checkFraming(route *Route) (err error) {
	header := &exchange.http.Request.Header
	if exchange.body.Len() > 0 || header.ContentLength() == chunkedContentLength {
		return nil
	}
	if encoding, found := exchange.findRawHeader("Transfer-Encoding"); found {
		err = fmt.Errorf("header Transfer-Encoding=%q is not supported: expected chunked, or only Content-Length", formatExcerpt(encoding))
	} else if _, found := exchange.findRawHeader("Content-Length"); !found && route.HasBody && !header.IsHTTP11() {
		err = errors.New("header Content-Length is required in HTTP/1.0")
	}
	if err != nil {
		closeAfterResponse(exchange.http) // The body must not be read as the next request.
	}
	return err
}

// closeAfterUndeclaredBody keeps such a body from being read as the next request, also if no handler has checked the framing.
func closeAfterUndeclaredBody(handleRequest fasthttp.RequestHandler) fasthttp.RequestHandler {
	return func(request *fasthttp.RequestCtx) {
		if request.Request.Header.ContentLength() <= 0 {
			// checkFraming closes the connection. The route's own check, if it is reached, reports the error.
			_ = (&Exchange{http: request}).checkFraming(&Route{HasBody: request.IsPost() || request.IsPut()})
		}
		handleRequest(request)
	}
}

// findRawHeader finds a header that fasthttp removes or adds while it parses a request.
func (exchange *Exchange) findRawHeader(name string) (value []byte, found bool) {
	for line := range bytes.Lines(exchange.http.Request.Header.RawHeaders()) {
		if key, value, _ := bytes.Cut(line, []byte(":")); bytes.EqualFold(key, []byte(name)) {
			return bytes.TrimSpace(value), true
		}
	}
	return nil, false
}

// parseQuery sets exchange.query, and exchange.parameter if the query holds it.
func (exchange *Exchange) parseQuery(route *Route) (err error) {
	exchange.query = nil
	if target := exchange.http.Request.Header.RequestURI(); bytes.IndexByte(target, '#') >= 0 {
		return fmt.Errorf("target=%q has a fragment: encode # as %%23", formatExcerpt(target))
	}
	encoded := exchange.http.URI().QueryString()
	if len(encoded) == 0 {
		return nil
	}
	if exchange.query, err = url.ParseQuery(string(encoded)); err != nil {
		return fmt.Errorf("query=%q is malformed: %w", formatExcerpt(encoded), err)
	}
	for _, name := range slices.Sorted(maps.Keys(exchange.query)) {
		switch values := exchange.query[name]; {
		case !slices.Contains(route.QueryNames, name):
			return fmt.Errorf("unknown query parameter %.*s=%.*q", maxExcerptLength, name, maxExcerptLength, values[0])
		case len(values) > 1 && name != repeatableQueryName:
			return fmt.Errorf("duplicate query parameter %s=%.*q", name, maxExcerptLength, values[1])
		case values[0] == "" && name != "prefix": // Every name begins with the empty prefix.
			return fmt.Errorf("query parameter %s=\"\" has 0 bytes: give it a value or omit it", name)
		}
	}
	alias := pathParameterAliases[route.parameterName]
	if !exchange.query.Has(alias) {
		return nil
	}
	name := exchange.query.Get(alias)
	if exchange.parameter != pathname.Placeholder {
		return fmt.Errorf("query parameter %s=%.*q needs %q in the path, which has %s=%q",
			alias, maxExcerptLength, name, pathname.Placeholder, route.parameterName, exchange.parameter)
	}
	exchange.parameter = name
	return validateName(alias, name)
}

func (exchange *Exchange) parseQueryInteger(name string, defaultValue, minValue, maxValue int) (int, error) {
	if !exchange.query.Has(name) {
		return defaultValue, nil
	}
	text := exchange.query.Get(name)
	value, err := strconv.Atoi(text)
	if err != nil || value < minValue || value > maxValue {
		return 0, fmt.Errorf("%s=%.*q must be an integer from %d to %d", name, maxExcerptLength, text, minValue, maxValue)
	}
	return value, nil
}

func (exchange *Exchange) checkIdempotencyKeys() error {
	keys := exchange.http.Request.Header.PeekAll("Idempotency-Key")
	for _, key := range keys {
		if !bytes.Equal(key, keys[0]) {
			return fmt.Errorf("header Idempotency-Key has the values %q and %q", formatExcerpt(keys[0]), formatExcerpt(key))
		}
	}
	return nil
}

// checkPreconditions rejects a conditional write, which would otherwise take effect whether or not its condition holds.
func (exchange *Exchange) checkPreconditions() error {
	if exchange.http.IsGet() || exchange.http.IsHead() {
		return nil
	}
	for _, name := range [...]string{fasthttp.HeaderIfMatch, fasthttp.HeaderIfNoneMatch, fasthttp.HeaderIfUnmodifiedSince} {
		if values := exchange.http.Request.Header.PeekAll(name); len(values) > 0 {
			return fmt.Errorf("header %s=%q is not supported with method=%s: a write has no preconditions", name, formatExcerpt(values[0]), exchange.http.Method())
		}
	}
	return nil
}
