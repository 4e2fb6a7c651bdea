package httpapi

import (
	"bytes"
	"math"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/base/admission"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/server/rawio"
)

// minAbandonedWait is the wait from which a request is worth the system call that tells whether its caller has left.
const minAbandonedWait = 400 * time.Millisecond

// minUnreadDuration exceeds the time for which a running server leaves a request unread. A close looks like the half-close of a
// caller that still waits, so only a longer delay makes it evidence.
const minUnreadDuration = time.Second

// selectClass returns the admission class of a route's requests. That of a batch depends on its items.
func selectClass(route *Route) admission.Class {
	switch route.suffix {
	case "/confirm", "/extensions", "/releases", "/cancel":
		return admission.ClassCompletion
	}
	switch {
	case route.Role == credentials.RoleSell:
		return admission.ClassOrder
	case route.Role != credentials.RoleRead:
		return admission.ClassControl
	case route.IsGrantCall(), strings.HasPrefix(route.Pattern, "/v1/pools"), route.Pattern == eventsPath, route.Pattern == "/v1/audits":
		return admission.ClassRead
	}
	return admission.ClassControl
}

// scanClass returns the most urgent class among the items in text, without parsing them. An item in unusual
// but valid JSON, such as one with an escape in its op, can pass for an order.
func scanClass(text []byte) admission.Class {
	class, hasItem := admission.ClassRead, false
	for {
		_, rest, isFound := bytes.Cut(text, []byte(`op"`)) // A leading quote would match at every string.
		if !isFound {
			break
		}
		if text, isFound = bytes.CutPrefix(bytes.TrimSpace(rest), []byte(":")); !isFound {
			continue
		}
		name, _, _ := bytes.Cut(bytes.TrimPrefix(bytes.TrimSpace(text), []byte(`"`)), []byte(`"`))
		class, hasItem = min(class, admission.GetItemClass(string(name))), true
	}
	if !hasItem {
		return admission.ClassOrder
	}
	return class
}

// AdmitRequest waits for the turn of a request whose caller may use route, and reads its body. If it returns false, it has
// rejected the request.
func (front *Frontend) AdmitRequest(exchange *Exchange, route *Route) bool {
	if route.Pattern != batchPath {
		return front.WaitForRouteAdmission(exchange, route) && front.ReadBody(exchange)
	}
	if !front.ReadBody(exchange) {
		return false
	}
	// Refusing a batch costs under 1% of serving it, so a wait for room would only occupy memory.
	class := scanClass(exchange.body.Bytes())
	if front.getRoom(class) <= 0 {
		front.rejectOverload(exchange)
		return false
	}
	return front.WaitForAdmission(exchange, class)
}

// WaitForRouteAdmission is WaitForAdmission with route.class, except that /healthz is served after admission.MaxWait too.
// An orchestrator restarts a process whose liveness probe fails, which would worsen the overload.
func (front *Frontend) WaitForRouteAdmission(exchange *Exchange, route *Route) bool {
	if route.Pattern != "/healthz" {
		return front.WaitForAdmission(exchange, route.class)
	}
	exchange.hasPassedQueue = true
	front.queue.Admit(route.class)
	return true
}

// WaitForAdmission waits for the turn of a request, or rejects it and returns false.
func (front *Frontend) WaitForAdmission(exchange *Exchange, class admission.Class) bool {
	exchange.hasPassedQueue = true
	isAdmitted, wait := front.queue.Admit(class)
	if !isAdmitted || wait >= minAbandonedWait && exchange.GetSocket().HasPeerClosed() {
		front.rejectOverload(exchange)
		return false
	}
	// The caller's retry may have got 423 meanwhile, which saves nothing. A late completion is still useful.
	if class == admission.ClassOrder && wasClosedWhileUnread(exchange.GetSocket()) {
		front.Reject(exchange, problemOverloaded, "the caller closed the connection while the server was stalled")
		return false
	}
	return true
}

// wasClosedWhileUnread makes no system call on a connection with a recent response, behind which a request may have been pipelined.
func wasClosedWhileUnread(socket *rawio.Conn) bool {
	return time.Since(socket.RespondedAt) >= minUnreadDuration && socket.HasPeerClosed() && socket.GetIdleTime() >= minUnreadDuration
}

// delayUnqueuedResponse makes a response that preceded AdmitRequest wait its turn too. A flood of rejected
// requests would otherwise lengthen every round.
func (front *Frontend) delayUnqueuedResponse(exchange *Exchange) {
	if !exchange.hasPassedQueue {
		front.queue.Admit(admission.ClassRead)
	}
}

func (front *Frontend) rejectOverload(exchange *Exchange) {
	front.shedCounts[shedRequestLimit].Add(1)
	front.Reject(exchange, problemOverloaded, overloadedDetail)
}

// getRoom limits only the sellers' writes. Other requests are few, or reach no shard.
func (server *Server) getRoom(class admission.Class) int {
	if class > admission.ClassOrder {
		return math.MaxInt
	}
	return server.backend.GetRoom(class)
}
