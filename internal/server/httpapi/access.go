package httpapi

import (
	"bytes"
	"fmt"
	"net"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
)

// admitCaller reports whether the caller may use the route. If not, it rejects the request.
func (server *Server) admitCaller(exchange *Exchange, route *Route) bool {
	if route.Role == rolePublic {
		return true
	}
	if err := exchange.CheckOrigin(server.isTrustedHost); err != nil {
		server.Reject(exchange, ProblemForbidden, err.Error())
		return false
	}
	return server.credentials == nil || server.authorize(exchange, route.Role)
}

// CheckOrigin rejects requests that a browser makes on behalf of another site. Checking the content
// type would not do, because `curl -d` sends the same one as a cross-site form.
func (exchange *Exchange) CheckOrigin(isTrustedHost func(host []byte) bool) error {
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
	// DNS rebinding makes a foreign page same-origin.
	if !isTrustedHost(host) {
		return fmt.Errorf("header Host=%q must be an IP address, a single-label name or a configured name (shared_names, or a proxy's --allow-host)", formatExcerpt(host))
	}
	return nil
}

// isUnregistrableHost reports whether a Host header is one that no outsider can register in public DNS.
func isUnregistrableHost(host []byte) bool {
	isIPv4 := len(bytes.TrimLeft(host, "0123456789.:")) == 0
	return isIPv4 || bytes.HasPrefix(host, []byte("[")) || bytes.IndexByte(host, '.') < 0
}

// IsAllowedHost reports whether a Host header is an IP address, a single-label name or one of names.
func IsAllowedHost(host []byte, names []string) bool {
	return isUnregistrableHost(host) || matchHost(host, names...)
}

// isTrustedHost also accepts the hosts that the configuration lists. With credentials, TLS and tokens defeat DNS rebinding.
func (server *Server) isTrustedHost(host []byte) bool {
	if server.credentials != nil || isUnregistrableHost(host) {
		return true
	}
	cluster := server.backend.GetCluster()
	if matchHost(host, cluster.SharedNames...) {
		return true
	}
	for _, site := range cluster.Sites {
		for _, node := range site.Nodes {
			if nodeHost, _, _ := net.SplitHostPort(node.ClientAddress); matchHost(host, nodeHost) {
				return true
			}
		}
	}
	return false
}

// matchHost reports whether a Host header holds one of names, with any port.
func matchHost(host []byte, names ...string) bool {
	host, _, _ = bytes.Cut(host, []byte(":"))
	host = bytes.TrimSuffix(host, []byte("."))
	return slices.ContainsFunc(names, func(name string) bool { return bytes.EqualFold(host, []byte(name)) })
}

// authenticate returns the token that an Authorization header proves.
func (server *Server) authenticate(authorization []byte) (token credentials.Token, isAuthenticated bool) {
	if server.credentials == nil {
		return credentials.Token{Role: credentials.RoleAdmin}, true
	}
	return server.credentials.Authenticate(ParseBearerToken(authorization))
}

// ParseBearerToken returns nil for an Authorization header with another scheme.
func ParseBearerToken(authorization []byte) []byte {
	if scheme, token, _ := bytes.Cut(authorization, []byte(" ")); bytes.EqualFold(scheme, []byte("Bearer")) {
		return bytes.TrimLeft(token, " ")
	}
	return nil
}

func formatForbiddenDetail(role, requiredRole credentials.Role) string {
	return fmt.Sprintf("the token has role=%s: expected role=%s or higher", role, requiredRole)
}

func (server *Server) authorize(exchange *Exchange, requiredRole credentials.Role) bool {
	token, isAuthenticated := server.authenticate(exchange.http.Request.Header.Peek("Authorization"))
	if !isAuthenticated {
		server.Reject(exchange, problemUnauthorized, unauthorizedDetail)
		return false
	}
	if exchange.scope = token.Scope; token.Role < requiredRole {
		server.Reject(exchange, ProblemForbidden, formatForbiddenDetail(token.Role, requiredRole))
		return false
	}
	return true
}
