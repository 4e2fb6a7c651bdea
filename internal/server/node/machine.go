package node

import (
	"crypto/sha256"
	"fmt"
	"os"
)

// readMachineID implements shard.Config.MachineID. It returns a digest, because machine-id(5) calls the id confidential.
func readMachineID() string {
	id, _ := os.ReadFile("/etc/machine-id") // Many containers have none.
	if len(id) == 0 {
		return ""
	}
	return fmt.Sprintf("%.16x", sha256.Sum256(append([]byte("escrowd "), id...)))
}
