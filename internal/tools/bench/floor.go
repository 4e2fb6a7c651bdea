package bench

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/escrowd/escrowd/internal/tools/loadgen"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

const (
	floorSampleCount = 200
	// floorTimeout ends a measurement early on a slow link or disk.
	floorTimeout    = time.Second
	floorRecordSize = 4096
	maxFloorNodes   = 4
)

// Floor holds the waits that the machines impose on any durable service.
type Floor struct {
	// RoundTrip is that of GET /healthz; Fsync is that of an append with fsync.
	RoundTrip, Fsync loadgen.Histogram
}

func sampleWaits(histogram *loadgen.Histogram, operation func() error) error {
	for index, begin := 0, time.Now(); index < floorSampleCount && time.Since(begin) < floorTimeout; index++ {
		start := time.Now()
		if err := operation(); err != nil {
			return err
		}
		histogram.Record(time.Since(start))
	}
	return nil
}

// MeasureFsync times appends to a temporary file in directory.
func MeasureFsync(directory string) (waits loadgen.Histogram, err error) {
	file, err := os.CreateTemp(directory, "escrowd-floor-")
	if err != nil {
		return waits, err
	}
	record := make([]byte, floorRecordSize)
	err = sampleWaits(&waits, func() error {
		_, err := file.Write(record)
		return errors.Join(err, file.Sync())
	})
	return waits, errors.Join(err, file.Close(), os.Remove(file.Name()))
}

// MeasureRoundTrip times health checks of the first few of addresses, on open connections.
func (cluster *Cluster) MeasureRoundTrip(ctx context.Context, addresses []string) (waits loadgen.Histogram, err error) {
	client := cluster.newMonitorClient(2 * floorTimeout)
	defer client.http.CloseIdleConnections()
	for _, address := range addresses[:min(len(addresses), maxFloorNodes)] {
		checkHealth := func() error {
			return client.getPage(ctx, address, "/healthz", func(response *http.Response) error {
				_, err := io.Copy(io.Discard, response.Body)
				return err
			})
		}
		if err := checkHealth(); err != nil {
			return waits, err
		}
		if err := sampleWaits(&waits, checkHealth); err != nil {
			return waits, err
		}
	}
	return waits, nil
}

// measurePartFloor measures what it can. The report omits the rest.
func (cluster *Cluster) measurePartFloor(ctx context.Context, part workload.Part) (floor Floor) {
	floor.RoundTrip, _ = cluster.MeasureRoundTrip(ctx, cluster.listPartAddresses(part))
	if cluster.Directory != "" {
		floor.Fsync, _ = MeasureFsync(cluster.Directory)
	}
	return floor
}
