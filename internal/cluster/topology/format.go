package topology

import "fmt"

// FormatShard returns the name that operators see, SITE/INDEX. The shard's site must be in the cluster.
func (cluster *Cluster) FormatShard(shard ShardID) string {
	return fmt.Sprintf("%s/%d", cluster.Sites[shard.GetSiteIndex()].Name, shard.GetIndex())
}
