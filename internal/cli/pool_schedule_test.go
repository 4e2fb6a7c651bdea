package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func TestScheduleByNamePrefixAndImport(t *testing.T) {
	longtest.SkipByDefault(t)
	startRemoteCluster(t)
	makeImportCommand := func(windows string) string {
		path := filepath.Join(t.TempDir(), "pools.csv")
		requireNoError(t, os.WriteFile(path, []byte("name,limit,time_zone,windows\ntour-a,100,,\ntour-b,100,Europe/Berlin,"+windows), 0o600))
		return "pool import " + path
	}
	presale := makeImportCommand("fans=2020-01-01 10:00..; 2999-01-01 10:00..")
	runRemoteSteps(t, []remoteStep{
		{makeImportCommand("2999-01-01 10:00"), exitFailure, "line 3"},
		{presale + " --dry-run", 0, "fans=2020-01-01T09:00:00Z..; 2999-01-01T09:00:00Z.."},
		{presale, 0, "2 0"},
		{presale, 0, "0 2"},
		{"pool get tour-b --json", 0, `"open":false,"windows":[{"channel":"fans","opens_at":"2020-01-01T09:00:00Z"},{"opens_at":"2999-01-01T09:00:00Z"}]`},
		{"grant create tour-b 1 --id @iad:a", exitClosed, "pool_closed"},
		{"grant create tour-b 1 --id @iad:a --channel partner", exitClosed, "pool_closed"},
		{"grant create tour-a 1 tour-b 1 --id @iad:a --channel fans", 0, "granted"},
		{"grant create tour-a 1 tour-b 1 --id @iad:a", exitRefused, "id_conflict"},
		{"pool schedule tour-a", exitFailure, "--window has 0 windows"},
		{"pool schedule tour-a --window 2021-01-01T00:00:00Z..2020-01-01T00:00:00Z", exitFailure, "must be after"},
		{"pool schedule missing --window ..", exitNotFound, "pool_not_found"},
		{"pool schedule --prefix tour- --window ..2020-01-01T00:00:00Z --id ended", 0, "ended 2"},
		{"grant create tour-a 1 --id @iad:b --channel fans", exitClosed, "pool_closed"},
		{"pool schedule tour-a --window .. --id ended", exitRefused, "id_conflict"},
		{"pool open tour-a", 0, ""},
		{"pool schedule tour-a --window ..2020-01-01T00:00:00Z --id ended", 0, "use a new id ID SCHEDULED ended 0"},
		{"grant create tour-a 1 --id @iad:b", 0, "granted"},
	})
}
