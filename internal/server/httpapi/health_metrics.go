package httpapi

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/dashboard"
)

// The label shard is bounded by the few replicas that one node holds.
var (
	readyDescription        = prometheus.NewDesc("escrowd_ready", "1 if the node is ready.", nil, nil)
	replicaCountDescription = prometheus.NewDesc("escrowd_configured_replicas", "Copies that each shard should have.", nil, nil)
	roleDescription         = prometheus.NewDesc("escrowd_replica_role", "1 for each replica on this node.", []string{"shard", "role"}, nil)
	problemDescription      = prometheus.NewDesc("escrowd_replica_problem", "1 if the replica cannot serve.", []string{"shard"}, nil)
	voterDescription        = prometheus.NewDesc("escrowd_shard_voters", "Voters that keep up with a shard that this node leads.", []string{"shard"}, nil)
	haltDescription         = prometheus.NewDesc("escrowd_shard_halted", "1 if the replica's shard has lost committed state.", []string{"shard"}, nil)
	stallDescription        = prometheus.NewDesc("escrowd_replica_stalled", "1 if the replica leads but commits nothing, or its disk hangs.", []string{"shard"}, nil)
	linkDescription         = prometheus.NewDesc("escrowd_links", "Peers of this node, by site and link state.", []string{"site", "state"}, nil)
	expiryDescription       = prometheus.NewDesc("escrowd_certificate_expiry_timestamp_seconds", "Expiry of the node's certificate chain.", nil, nil)

	copyLagDescription     = prometheus.NewDesc("escrowd_copy_lag_seconds", "Age of a led shard's oldest commit that no other site has.", []string{"shard"}, nil)
	copyLagSizeDescription = prometheus.NewDesc("escrowd_copy_lag_bytes", "Size of a led shard's records that no other site has.", []string{"shard"}, nil)
	divergenceDescription  = prometheus.NewDesc("escrowd_diverged_copies", "Off-site copies with commits that a led shard has lost.", []string{"shard"}, nil)
)

func (collector nodeCollector) collectHealth(output chan<- prometheus.Metric, cluster *topology.Cluster, status *protocol.NodeStatus) {
	sendGauge := func(description *prometheus.Desc, value int, labels ...string) {
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
	}
	sendGauge(readyDescription, countTrue(collector.backend.IsReady()))
	sendGauge(replicaCountDescription, cluster.ReplicaCount)
	for _, replica := range status.Replicas {
		shard := cluster.FormatShard(replica.Shard)
		sendGauge(roleDescription, 1, shard, replica.Role)
		sendGauge(problemDescription, countTrue(replica.Problem != ""), shard)
		sendGauge(haltDescription, countTrue(replica.IsHalted), shard)
		sendGauge(stallDescription, countTrue(replica.IsStalled), shard)
		if replica.IsLeader() {
			sendGauge(voterDescription, replica.HealthyVoterCount, shard)
		}
		if replica.Copy != nil {
			output <- prometheus.MustNewConstMetric(copyLagDescription, prometheus.GaugeValue, replica.Copy.Lag.Seconds(), shard)
			sendGauge(copyLagSizeDescription, int(replica.Copy.LagBytes), shard)
			sendGauge(divergenceDescription, len(replica.Copy.DivergedHolders), shard)
		}
	}
	for siteIndex, links := range dashboard.SummarizeLinks(cluster, status.Links) {
		site := cluster.Sites[siteIndex].Name
		sendGauge(linkDescription, links.Direct, site, "direct")
		sendGauge(linkDescription, links.Relayed, site, "relayed")
		sendGauge(linkDescription, links.Unreachable, site, "unreachable")
	}
	if collector.credentials != nil {
		sendGauge(expiryDescription, int(collector.credentials.GetCertificateExpiry().Unix()))
	}
}

func countTrue(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
