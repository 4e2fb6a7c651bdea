package httpapi

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
)

// newDiskWriteCollector exports the kernel's count, which includes padding, preallocation and metadata.
func newDiskWriteCollector() prometheus.Collector {
	options := prometheus.CounterOpts{Name: "escrowd_disk_written_bytes_total", Help: "Bytes that the process has written to disks, or 0 without /proc."}
	return prometheus.NewCounterFunc(options, func() float64 {
		process, err := procfs.Self()
		if err != nil {
			return 0
		}
		counters, _ := process.IO() // A failure leaves them zeroed.
		return float64(counters.WriteBytes)
	})
}
