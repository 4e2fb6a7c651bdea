package topology

import (
	"fmt"
	"strconv"
	"strings"
)

// FormatShard returns the name that operators see, SITE/INDEX. The shard's site must be in the cluster.
func (cluster *Cluster) FormatShard(shard ShardID) string {
	return fmt.Sprintf("%s/%d", cluster.Sites[shard.GetSiteIndex()].Name, shard.GetIndex())
}

// FindShard is the inverse of FormatShard.
func (cluster *Cluster) FindShard(name string) (shard ShardID, found bool) {
	siteName, number, _ := strings.Cut(name, "/")
	siteIndex, found := cluster.FindSite(siteName)
	if !found {
		return 0, false
	}
	index, found := parseNumber(number, cluster.Sites[siteIndex].ShardCount-1)
	return MakeShardID(siteIndex, index), found
}

// parseNumber accepts only the shortest decimal form of a number from 0 to maxNumber.
func parseNumber(text string, maxNumber int) (number int, isValid bool) {
	parsed, err := strconv.ParseUint(text, 10, indexBits)
	return int(parsed), err == nil && int(parsed) <= maxNumber && (text[0] != '0' || text == "0")
}
