package node

import "testing"

// reportMachineLoad stops silently after an error.
func TestReadCPUSecondsParsesProcStat(t *testing.T) {
	if busySeconds, idleSeconds, err := readCPUSeconds(); err != nil {
		t.Fatalf("busySeconds=%v, idleSeconds=%v, error=%v", busySeconds, idleSeconds, err)
	}
}
