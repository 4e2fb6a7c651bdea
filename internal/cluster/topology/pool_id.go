package topology

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

// FormatPoolID returns "@site/~POOL:key", or "@site/8~POOL:key" for a width above 1.
func FormatPoolID(site, pool string, width int, key string) string {
	widthText := ""
	if width > 1 {
		widthText = strconv.Itoa(width)
	}
	return "@" + site + "/" + widthText + "~" + strings.ReplaceAll(url.QueryEscape(pool), "+", "%20") + ":" + key
}

// selectPoolHome returns the home of an id that names a pool. It depends only on the site's fixed number of brokers.
func (cluster *Cluster) selectPoolHome(hash uint64, siteIndex int, widthText, encodedPool string) (ShardID, error) {
	pool, err := url.PathUnescape(encodedPool)
	if err != nil || pool == "" {
		return 0, fmt.Errorf("pool=%q: expected a percent-encoded name", encodedPool)
	}
	width := uint64(1)
	if widthText != "" {
		if width, err = strconv.ParseUint(widthText, 10, 64); err != nil || widthText[0] == '0' {
			return 0, fmt.Errorf("width=%q: expected a positive number without leading zeros", widthText)
		}
	}
	brokerCount := cluster.Sites[siteIndex].GetBrokerCount()
	rank := int(hash % min(width, uint64(brokerCount)))
	return MakeShardID(siteIndex, (cluster.GetBroker(pool, siteIndex).GetIndex()+rank*ComputeStride(brokerCount))%brokerCount), nil
}
