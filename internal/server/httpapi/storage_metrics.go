package httpapi

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func collectStorage(output chan<- prometheus.Metric, status *protocol.NodeStatus) {
	sendGauge := func(name, help string, value float64) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.GaugeValue, value)
	}
	usage := &status.Storage
	sendGauge("escrowd_records", "Indexed records of this node's replicas.", float64(usage.RecordCount))
	sendGauge("escrowd_record_log_bytes", "Disk space of this node's record logs.", float64(usage.DiskBytes))
	sendGauge("escrowd_record_index_bytes", "Memory of their indexes.", float64(usage.IndexBytes))
	sendGauge("escrowd_pending_compactions", "Replicas that may have records of deleted pools.", float64(usage.PendingCompactions))
	sendGauge("escrowd_copy_bytes", "Disk space of this node's copies of other sites' record logs.", float64(usage.CopyBytes))
	if disk := status.Disk; disk != nil {
		sendGauge("escrowd_disk_size_bytes", "Size of the data directory's file system.", float64(disk.SizeBytes))
		sendGauge("escrowd_disk_available_bytes", "Space that the node can still use there.", float64(disk.AvailableBytes))
	}
}
