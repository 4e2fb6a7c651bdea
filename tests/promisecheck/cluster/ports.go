package cluster

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"strconv"
)

// These ports are below the ephemeral range, so no outgoing connection takes the port of a stopped node.
const (
	defaultFirstPort = 14000
	portRangeSize    = 1000
	portBlockSize    = 32
)

// portBlock is a range of free ports. A listener on the port below it excludes concurrent clusters of any process.
type portBlock struct {
	basePort string
	lock     net.Listener
}

// reservePorts searches from ESCROWD_TEST_BASE_PORT, or else from defaultFirstPort.
func reservePorts() (portBlock, error) {
	firstPort, err := strconv.Atoi(cmp.Or(os.Getenv("ESCROWD_TEST_BASE_PORT"), strconv.Itoa(defaultFirstPort)))
	if err != nil {
		return portBlock{}, fmt.Errorf("ESCROWD_TEST_BASE_PORT: %w", err)
	}
	lastPort := firstPort + portRangeSize - 1
	for lockPort := firstPort; lockPort+portBlockSize <= lastPort; lockPort += portBlockSize {
		lock, err := listenOnPort(lockPort)
		if err != nil {
			continue
		}
		if arePortsFree(lockPort+1, portBlockSize-1) {
			return portBlock{fmt.Sprint(lockPort + 1), lock}, nil
		}
		lock.Close()
	}
	return portBlock{}, fmt.Errorf("no %d consecutive free ports from %d to %d", portBlockSize, firstPort, lastPort)
}

func arePortsFree(basePort, portCount int) bool {
	for offset := range portCount {
		listener, err := listenOnPort(basePort + offset)
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}

func listenOnPort(port int) (net.Listener, error) {
	return net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
}
