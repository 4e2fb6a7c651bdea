package httpapi

import (
	"bytes"
	"fmt"
	"net"
	"strings"

	"github.com/escrowd/escrowd/internal/credentials"
)

// admitCaller reports whether the caller may use the route. If not, it rejects the request.
func (server *Server) admitCaller(exchange *exchange, route *route) bool {
	if exchange.http.ConnRequestNum() == 1 && int(server.http.GetOpenConnectionsCount())+int(server.streams.count.Load()) > server.connectionLimit {
		exchange.http.SetConnectionClose()
		server.reject(exchange, problemOverloaded, fmt.Sprintf("the node has more than %d connections", server.connectionLimit))
		return false
	}
	if route.role == rolePublic {
		return true
	}
	if err := server.checkOrigin(exchange); err != nil {
		server.reject(exchange, problemForbidden, err.Error())
		return false
	}
	return server.credentials == nil || server.authorize(exchange, route.role)
}

// checkOrigin rejects requests that a browser makes on behalf of another site. Checking the content
// type would not do, because `curl -d` sends the same one as a cross-site form.
func (server *Server) checkOrigin(exchange *exchange) error {
	header := &exchange.http.Request.Header
	host := header.Host()
	if origin := header.Peek("Origin"); len(origin) > 0 {
		if _, originHost, _ := bytes.Cut(origin, []byte("://")); len(originHost) == 0 || !bytes.EqualFold(originHost, host) {
			return fmt.Errorf("header Origin=%q differs from Host=%q", formatExcerpt(origin), formatExcerpt(host))
		}
	}
	if site := header.Peek("Sec-Fetch-Site"); string(site) == "cross-site" || string(site) == "same-site" {
		return fmt.Errorf("header Sec-Fetch-Site=%s marks a request from another origin", site)
	}
	// DNS rebinding makes a foreign page same-origin. With credentials, TLS and tokens defeat it.
	if server.credentials == nil && !server.isTrustedHost(host) {
		return fmt.Errorf("header Host=%q must be an IP address, a single-label name or a node's client address", formatExcerpt(host))
	}
	return nil
}

// isTrustedHost reports whether a Host header is one that no outsider can register in public DNS,
// or one that the configuration lists.
func (server *Server) isTrustedHost(host []byte) bool {
	isIPv4 := len(bytes.TrimLeft(host, "0123456789.:")) == 0
	if isIPv4 || bytes.HasPrefix(host, []byte("[")) || bytes.IndexByte(host, '.') < 0 {
		return true
	}
	name, _, _ := strings.Cut(string(host), ":")
	for _, site := range server.backend.GetCluster().Sites {
		for _, node := range site.Nodes {
			if nodeHost, _, _ := net.SplitHostPort(node.ClientAddress); strings.EqualFold(name, nodeHost) {
				return true
			}
		}
	}
	return false
}

// authenticate returns the role that an Authorization header proves.
func (server *Server) authenticate(authorization []byte) (role credentials.Role, isAuthenticated bool) {
	if server.credentials == nil {
		return credentials.RoleAdmin, true
	}
	scheme, token, _ := bytes.Cut(authorization, []byte(" "))
	role, found := server.credentials.Authenticate(bytes.TrimLeft(token, " "))
	return role, found && bytes.EqualFold(scheme, []byte("Bearer"))
}

func formatForbiddenDetail(role, requiredRole credentials.Role) string {
	return fmt.Sprintf("the token has role=%s: expected role=%s or higher", role, requiredRole)
}

func (server *Server) authorize(exchange *exchange, requiredRole credentials.Role) bool {
	role, isAuthenticated := server.authenticate(exchange.http.Request.Header.Peek("Authorization"))
	if !isAuthenticated {
		exchange.http.Response.Header.Set("WWW-Authenticate", `Bearer realm="escrowd"`)
		server.reject(exchange, problemUnauthorized, unauthorizedDetail)
		return false
	}
	if role < requiredRole {
		server.reject(exchange, problemForbidden, formatForbiddenDetail(role, requiredRole))
		return false
	}
	return true
}
