package devcluster

import "testing"

// Without a reservation, some of these ranges overlap in over 99.9% of the runs.
func TestPortsOfStoppedClustersStayReserved(t *testing.T) {
	const rangeCount, portCount = 60, 18
	isTaken := map[int]bool{}
	for range rangeCount {
		basePort, err := FindFreePorts(t.Context(), portCount)
		requireNoError(t, err)
		for port := basePort; port < basePort+portCount; port++ {
			if isTaken[port] {
				t.Fatalf("port=%d is in two ranges", port)
			}
			isTaken[port] = true
		}
	}
}
