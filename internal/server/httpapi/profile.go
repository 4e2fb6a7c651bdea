package httpapi

import (
	"fmt"
	"net/http"
	"net/http/pprof"
	"strconv"

	"github.com/valyala/fasthttp/fasthttpadaptor"
)

const (
	// ProfilePath is the index of Go's profiles, and the prefix of each one's path.
	ProfilePath = "/debug/pprof/"
	// maxProfileSeconds bounds the memory of a trace, whose response is buffered.
	maxProfileSeconds = 60
)

var serveProfile = fasthttpadaptor.NewFastHTTPHandler(newProfileMux())

func newProfileMux() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc(ProfilePath, pprof.Index)
	mux.HandleFunc(ProfilePath+"cmdline", pprof.Cmdline)
	mux.HandleFunc(ProfilePath+"profile", pprof.Profile)
	mux.HandleFunc(ProfilePath+"symbol", pprof.Symbol)
	mux.HandleFunc(ProfilePath+"trace", pprof.Trace)
	return mux
}

// WriteProfile responds with a profile of this process. The caller has checked the token's role.
func (front *Frontend) WriteProfile(exchange *Exchange) {
	for _, text := range exchange.http.QueryArgs().PeekMulti("seconds") {
		if seconds, err := strconv.ParseFloat(string(text), 64); err != nil || !(seconds > 0 && seconds <= maxProfileSeconds) {
			front.Reject(exchange, problemInvalidRequest, fmt.Sprintf("seconds=%q must be a number above 0 and at most %d", formatExcerpt(text), maxProfileSeconds))
			return
		}
	}
	serveProfile(exchange.http)
}
