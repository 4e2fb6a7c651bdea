package apitest

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func TestPortOfAClosedListenerIsNotReused(t *testing.T) {
	isUsed := map[string]bool{}
	for range 400 {
		listener := Listen(t, &topology.Node{})
		address := listener.Addr().String()
		if listener.Close(); isUsed[address] {
			t.Fatalf("address=%s was given to two listeners", address)
		}
		isUsed[address] = true
	}
}
