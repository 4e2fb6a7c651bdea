package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// restoreWithoutRecoveries restores a cluster of one site with the configuration of a backup from before any recovery.
func (scenario *scenario) restoreWithoutRecoveries(backupFS disk.FS) {
	scenario.Destroy(initialVoters...)
	scenario.editCluster(func(cluster *topology.Cluster) { cluster.Recoveries = nil })
	scenario.startNodes(initialVoters)
	options := disaster.RecoverOptions{Shards: scenario.cluster.ListShards()}
	backup, err := disaster.OpenBackup(backupFS, scenario.cluster.ID)
	scenario.require(err == nil && backup.AddToOptions(scenario.cluster, &options) == nil, "the backup is unreadable: err=%v", err)
	scenario.restoreShards(options)
}

// Both restores have the number 17. The lost cursor has that number, or with a further lost recovery 18.
func TestCursorOfALostRecoveryIsRejectedOnceARestoreReusesItsNumber(t *testing.T) {
	t.Parallel()
	for lostRecoveryCount := range 2 {
		scenario, fs := newScenario(t, Config{ShardCounts: []int{3}, SkipsStateChecks: true}, 90), disk.NewMemoryFS()
		scenario.require(scenario.updateBackup(fs).Close() == nil, "the backup did not close")
		recoverSite := func() {
			scenario.restoreShards(disaster.RecoverOptions{Shards: scenario.cluster.ListShards(), IsForced: true})
		}
		readPage := func(expected protocol.Code, previous *protocol.EventPage) *Call {
			query := &protocol.Query{Position: previous.NextPosition, RecoveredAtMillis: previous.RecoveredAtMillis, PageSize: 100}
			return scenario.expectCode(expected, 0, protocol.Request{Operation: protocol.OperationReadEvents, Query: query})
		}
		sellAndRead := func() *protocol.EventPage {
			scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeShardID(0), 1))
			return readPage(protocol.CodeOK, &protocol.EventPage{}).Response.Report.Events
		}
		initialPage := readPage(protocol.CodeOK, &protocol.EventPage{}).Response.Report.Events
		scenario.restoreWithoutRecoveries(fs.Clone())
		for range lostRecoveryCount {
			recoverSite()
		}
		lostPage := sellAndRead()
		scenario.restoreWithoutRecoveries(fs.Clone())
		currentPage := sellAndRead()
		readPage(protocol.CodeInvalidRequest, lostPage)
		for _, wallOffset := range []time.Duration{time.Hour, 0} { // A wrong clock must invalidate no cursor.
			for _, id := range initialVoters {
				scenario.SetWallOffset(id, wallOffset)
			}
			recoverSite()
			readPage(protocol.CodeInvalidRequest, lostPage)
			for _, page := range []*protocol.EventPage{initialPage, currentPage, sellAndRead()} {
				readPage(protocol.CodeOK, page)
			}
		}
	}
}
