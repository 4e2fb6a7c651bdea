package loadgen

import (
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/tools/workload"
)

// Drivers.
const (
	DriverHTTP   = "http"
	DriverClient = "client"
	DriverProxy  = "proxy"
)

// Kinds of site-prefixed id.
const (
	// IDsAdaptive are obtained through the driver at their arrival, and name a shard.
	IDsAdaptive = "adaptive"
	// IDsHashed have the form "@site:key".
	IDsHashed = "hashed"
	// IDsPool have the form "@site/8~pool:key".
	IDsPool = "pool"
)

const (
	// DefaultSiteClientCount is the least number of clients that all parts of a site have together by default.
	DefaultSiteClientCount = 40
	maxClientCount         = 1000
)

// Options says how a Generator sends its requests.
type Options struct {
	Driver string
	IDKind string
	// ClientCount is the number of independent clients for each site.
	ClientCount int
	// ReadProxyCount, unless 0, is the number of proxies for each site that serve the availability reads.
	ReadProxyCount int
	// TryTimeout is how long the HTTP driver waits for a node before it also tries the next one.
	TryTimeout time.Duration
}

// EnsureDefaults replaces an empty IDKind and a ClientCount of 0 with their defaults for part.
func (options *Options) EnsureDefaults(part workload.Part) {
	if options.IDKind == "" {
		options.IDKind = IDsAdaptive
		if options.Driver == DriverHTTP || part.IsByShard {
			options.IDKind = IDsHashed
		}
	}
	if options.ClientCount == 0 {
		options.ClientCount = (DefaultSiteClientCount + part.Count - 1) / part.Count
		if part.IsByShard {
			options.ClientCount = 1
		}
	}
}

// Validate checks the options. Its errors name the flags of escrowd bench.
func (options *Options) Validate() error {
	switch {
	case options.Driver != DriverHTTP && options.Driver != DriverClient && options.Driver != DriverProxy:
		return fmt.Errorf("--driver=%q must be %s, %s or %s", options.Driver, DriverHTTP, DriverClient, DriverProxy)
	case !slices.Contains([]string{"", IDsAdaptive, IDsHashed, IDsPool}, options.IDKind):
		return fmt.Errorf("--ids=%q must be %s, %s or %s", options.IDKind, IDsAdaptive, IDsHashed, IDsPool)
	case options.ClientCount < 0 || options.ClientCount > maxClientCount:
		return fmt.Errorf("--clients=%d must be from 1 to %d, or 0 for the default", options.ClientCount, maxClientCount)
	case options.ReadProxyCount < 0 || options.ReadProxyCount > maxClientCount:
		return fmt.Errorf("--read-proxies=%d must be from 0 to %d", options.ReadProxyCount, maxClientCount)
	case options.ReadProxyCount > 0 && options.Driver == DriverProxy:
		return fmt.Errorf("--read-proxies=%d does not apply to --driver=%s, whose proxies serve the reads", options.ReadProxyCount, DriverProxy)
	case options.ClientCount > 0 && options.Driver == DriverHTTP:
		return fmt.Errorf("--clients=%d does not apply to --driver=%s, which shares no connection between calls in progress", options.ClientCount, DriverHTTP)
	}
	return nil
}
