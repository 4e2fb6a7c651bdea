package httpapi

import (
	"reflect"
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// A new field that names a pool or an id would let a restricted token use it, unless applyScope checks it.
func TestScopeCoversEveryRequestField(t *testing.T) {
	reviewed := []string{
		"Operation", "ID", "Pool", "ReleaseID", "Quantity", "TTLMillis", "Query", "Cart", "IfHeld", "IsRemote", "Reference", "Channel", "Scope",
		"ReceivedAtMillis", "NextRefusalNumber", "DetachedAge",
	}
	for field := range reflect.TypeFor[protocol.Request]().Fields() {
		if !slices.Contains(reviewed, field.Name) {
			t.Errorf("field=%s is new: check it in applyScope and GrantScope.HasGrant, and add it here", field.Name)
		}
	}
}
