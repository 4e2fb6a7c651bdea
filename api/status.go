package api

import "net/http"

// IsTokenRefusal identifies the responses that say nothing about earlier attempts, because a node's tokens can
// change, and differ from other nodes' during a rotation.
func IsTokenRefusal(status int) bool {
	return status == http.StatusUnauthorized || status == http.StatusForbidden
}
