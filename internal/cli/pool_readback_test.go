package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func writeImportFile(t *testing.T, content string) (commandLine string) {
	path := filepath.Join(t.TempDir(), "pools.csv")
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return "pool import " + path
}

func TestCommandsRespectAndReportLaterCalls(t *testing.T) {
	longtest.SkipByDefault(t)
	startRemoteCluster(t)
	const pastWindow, futureWindow = "2020-01-01T00:00:00.0001Z..", "2999-01-01T00:00:00Z.."
	makeImportCommand := func(name, windows string) string {
		return writeImportFile(t, "name,limit,windows\n"+name+",9,"+windows)
	}
	stepsByName := map[string][]remoteStep{
		"import after close": {
			{makeImportCommand("closed", pastWindow), 0, "1 0"},
			{"pool close closed", 0, ""},
			{makeImportCommand("closed", pastWindow), exitRefused, "has been closed"},
			{"grant create closed 1", exitClosed, ""},
			{makeImportCommand("closed", pastWindow) + " --override-schedules", 0, "0 1"},
			{"grant create closed 1", 0, ""},
		},
		"import after schedule": {
			{makeImportCommand("postponed", pastWindow), 0, "1 0"},
			{makeImportCommand("postponed", pastWindow), 0, "0 1"},
			{"pool schedule postponed --window " + futureWindow, 0, ""},
			{makeImportCommand("postponed", pastWindow), exitRefused, "a later call has superseded"},
			{"grant create postponed 1", exitClosed, ""},
		},
		"edited windows": {
			{makeImportCommand("edited", futureWindow), 0, "1 0"},
			{makeImportCommand("edited", ""), exitRefused, "its windows are empty"},
			{makeImportCommand("edited", pastWindow), 0, "replaced the schedule of 1 existing pools"},
			{"grant create edited 1", 0, ""},
		},
		"sale call after schedule": {
			{"pool create presale 9", 0, ""},
			{"pool open presale --id open", 0, ""},
			{"pool close presale --id close", 0, ""},
			{"pool schedule presale --window fans=..", 0, ""},
			{"pool close presale --id close", 0, "superseded"},
			{"pool schedule presale --window .." + strings.TrimSuffix(futureWindow, ".."), 0, ""},
			{"pool open presale --id open", 0, "superseded"},
		},
		"bulk schedule": {
			{writeImportFile(t, "name,limit\nschedule-a,9\nschedule-b,9"), 0, ""},
			{"pool schedule --prefix schedule- --id first --window " + pastWindow, 0, "first 2"},
			{"pool close schedule-b", 0, ""},
			{"pool schedule --prefix schedule- --id first --window " + pastWindow, 0, `pool="schedule-b"; use a new id ID SCHEDULED first 1`},
		},
		"bulk placement": {
			{writeImportFile(t, "name,limit\nplace-a,9\nplace-b,9"), 0, ""},
			{"pool place --prefix place- --id first --site-weights fra=1,iad=0", 0, "first 2"},
			{"pool place place-b --automatic", 0, ""},
			{"pool place --prefix place- --id first --site-weights fra=1,iad=0", 0, `pool="place-b"; use a new id ID PLACED SITE_WEIGHTS first 1`},
		},
	}
	errs := make(chan error)
	for _, steps := range stepsByName {
		go func() {
			var err error
			for index := 0; index < len(steps) && err == nil; index++ {
				err = runRemoteStep(t.Context(), steps[index])
			}
			errs <- err
		}()
	}
	for range stepsByName {
		if err := <-errs; err != nil {
			t.Error(err)
		}
	}
}

func TestPoolHelpNamesEveryColumnAndTerm(t *testing.T) {
	runRemoteSteps(t, []remoteStep{{"pool import --help", 0, "site_weights and windows"}, {"pool audit --help", 0, "allocated + quarantined = limit"}})
}

func TestImportCreatesNothingIfARowIsOutsideTheTokenScope(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Setenv("ESCROWD_TOKEN", startSecuredCluster(t, map[string]string{"promoter": "--role admin --pool-prefix m-"})["promoter"])
	for _, name := range []string{"a", "z"} {
		commandLine := writeImportFile(t, "name,limit\nm-1,1\n"+name+",1\nm-2,1")
		runRemoteSteps(t, []remoteStep{{commandLine + " --dry-run", exitDenied, "line 3"}, {commandLine, exitDenied, "no pool was created: line 3"}})
	}
	runRemoteSteps(t, []remoteStep{{writeImportFile(t, "name,limit\nm-1,1\nm-2,1"), 0, "CREATED EXISTING 2 0"}})
}
