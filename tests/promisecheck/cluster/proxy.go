package cluster

import (
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// Proxies is one "escrowd proxy" process for each site.
type Proxies struct {
	// SiteURLs maps a site to the URL of its proxy.
	SiteURLs  map[string]string
	ports     portBlock
	processes []*process
}

// StartProxies does not wait until the proxies listen. caFile is empty for a cluster without credentials.
func StartProxies(binary, logDirectory, caFile string, nodes []Node) (*Proxies, error) {
	ports, err := reservePorts()
	if err != nil {
		return nil, err
	}
	proxies, nodeURLs := &Proxies{SiteURLs: map[string]string{}, ports: ports}, map[string][]string{}
	for _, node := range nodes {
		nodeURLs[node.Site] = append(nodeURLs[node.Site], node.URL)
	}
	basePort, _ := strconv.Atoi(ports.basePort) // reservePorts has formatted it.
	for site, urls := range nodeURLs {
		address := fmt.Sprintf("127.0.0.1:%d", basePort+len(proxies.processes))
		child, err := startProcess(filepath.Join(logDirectory, "proxy-"+site+".log"), binary,
			"proxy", "--listen", address, "--url", strings.Join(urls, ","), "--ca-file", caFile, "--shutdown-delay=0")
		if err != nil {
			return nil, errors.Join(err, proxies.Close())
		}
		proxies.SiteURLs[site], proxies.processes = "http://"+address, append(proxies.processes, child)
	}
	return proxies, nil
}

// Close stops every proxy. It reports those that had exited by themselves, or do not stop gracefully.
func (proxies *Proxies) Close() (err error) {
	for _, child := range proxies.processes {
		err = errors.Join(err, child.stopWithSignal(syscall.SIGTERM))
	}
	return errors.Join(err, proxies.ports.lock.Close())
}
