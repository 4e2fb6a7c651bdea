package pathname

import (
	"slices"
	"strings"
)

// PoolRouteSegments are the path segments that are reserved for the routes below a pool. Ids need no such list: only
// POST follows an id with a segment, and no POST addresses the id itself.
var PoolRouteSegments = []string{"adjustments", "audit", "close", "grants", "open", "placement", "schedule"}

// IsReservedPoolName reports whether the last of several segments is one of PoolRouteSegments. A proxy that decodes
// "%2F" turns the path of the pool "show/audit" into that of the audit of "show".
func IsReservedPoolName(name string) bool {
	separatorIndex := strings.LastIndexAny(name, `/\`)
	return separatorIndex >= 0 && slices.Contains(PoolRouteSegments, name[separatorIndex+1:])
}
