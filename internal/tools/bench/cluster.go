package bench

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/escrowd/escrowd/internal/base/resolver"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
	"github.com/escrowd/escrowd/internal/tools/loadgen"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

// Cluster is the cluster under test.
type Cluster struct {
	loadgen.Target
	// Directory is set for a dev cluster, the only kind that accepts faults.
	Directory string
	// started is set if this process runs the cluster.
	started *devcluster.Cluster
}

// StartCluster starts the cluster that size describes in a new subdirectory of parentDirectory, or
// of the temporary directory if that is "". It fills in the size and the directory of options, and
// a free BasePort if that is 0.
func StartCluster(ctx context.Context, size *workload.Cluster, parentDirectory string, options devcluster.Options) (*Cluster, error) {
	options.SiteCount, options.NodesPerSite, options.RoundTrip = size.SiteCount, size.NodesPerSite, size.GetRoundTrip
	options.IsTemporary, options.Logger = true, slog.New(slog.DiscardHandler)
	var err error
	if options.BasePort == 0 {
		reservation, release := context.WithCancel(ctx)
		defer release()
		if options.BasePort, err = devcluster.FindFreePorts(reservation, 2*size.SiteCount*size.NodesPerSite); err != nil {
			return nil, err
		}
	}
	if options.Directory, err = os.MkdirTemp(parentDirectory, "escrowd-bench-"); err != nil {
		return nil, fmt.Errorf("create the cluster's directory: %w", err)
	}
	started, err := devcluster.Start(ctx, options)
	if err != nil {
		_ = os.RemoveAll(options.Directory) // The error quotes the log of a failed node.
		return nil, err
	}
	return &Cluster{Target: loadgen.Target{Cluster: started.GetLayout()}, Directory: options.Directory, started: started}, nil
}

// Stop stops a cluster that StartCluster started, and removes its data. It returns the directory of
// the nodes' logs if keepsLogs is set, and otherwise removes those too.
func (cluster *Cluster) Stop(keepsLogs bool) (logDirectory string, err error) {
	if cluster.started == nil {
		return "", nil
	}
	cluster.started.Stop()
	if keepsLogs {
		return filepath.Join(cluster.Directory, "logs"), os.RemoveAll(filepath.Join(cluster.Directory, "data"))
	}
	return "", os.RemoveAll(cluster.Directory)
}

// listExitedNodes describes the nodes that are down, although every fault has been undone.
func (cluster *Cluster) listExitedNodes() (problems []string) {
	if cluster.started == nil {
		return nil
	}
	for _, site := range cluster.started.GetManifest().Sites {
		for _, node := range site.Nodes {
			if !node.Running {
				problems = append(problems, fmt.Sprintf("node=%s exited by itself", node.Name))
			}
		}
	}
	return problems
}

// listPartAddresses returns the nodes that a part monitors. The parts of a run cover each node once.
func (cluster *Cluster) listPartAddresses(part workload.Part) (addresses []string) {
	for siteIndex := range cluster.Cluster.Sites {
		for index, address := range cluster.ListAddresses(siteIndex) {
			if part.Includes(siteIndex, uint64(index)) {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}

// monitorClient reads the monitoring endpoints of nodes.
type monitorClient struct {
	target *loadgen.Target
	http   *http.Client
}

func (cluster *Cluster) newMonitorClient(timeout time.Duration) *monitorClient {
	return &monitorClient{&cluster.Target, &http.Client{
		Timeout: timeout, Transport: &http.Transport{DialContext: new(resolver.Dialer).DialContext, TLSClientConfig: cluster.TLS},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// getPage passes the response to GET path to read, if its status is 200.
func (client *monitorClient) getPage(ctx context.Context, address, path string, read func(*http.Response) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, client.target.FormatURL(address)+path, nil)
	if err != nil {
		return err
	}
	if client.target.Token != "" {
		request.Header.Set("Authorization", "Bearer "+client.target.Token)
	}
	response, err := client.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: status=%d", request.URL, response.StatusCode)
	}
	return read(response)
}
