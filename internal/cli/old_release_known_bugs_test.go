package cli

import (
	"crypto/sha256"
	"fmt"
	"os"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// See journal/bug-truncated-tokens-file.md.
func TestKnownBugTruncatedTokensFileOfAnEarlierReleaseRemovesAScopeAtAStart(t *testing.T) {
	knownbug.ExpectFailure(t, "has lost its scope", func(t *testing.T) {
		initializeSecuredCluster(t)
		const secret, scopeLine = "secret", "scope = {pool_prefix = 'a-'}\n"
		content := fmt.Appendf(nil, "[[tokens]]\nname = 'partner'\nrole = 'admin'\nsha256 = '%x'\n%s", sha256.Sum256([]byte(secret)), scopeLine)
		requireNoError(t, os.WriteFile(tokensPath, content[:len(content)-len(scopeLine)], 0o600))
		if token, found := openNodeCredentials(t, "fra-0").Authenticate([]byte(secret)); found && token.Scope == (credentials.Scope{}) {
			t.Errorf("token=%q has lost its scope", token.Name)
		}
	})
}

// An earlier release imported a row as a creation, and a schedule with a random id. See journal/bug-import-reopens-closed-pool.md.
func TestKnownBugRepeatedImportOfAnEarlierReleaseReplacesALaterSchedule(t *testing.T) {
	longtest.SkipByDefault(t)
	knownbug.ExpectFailure(t, "grant create postponed 1: got exit_code=0", func(t *testing.T) {
		const pastWindow, futureWindow = "2020-01-01T00:00:00Z..", "2999-01-01T00:00:00Z.."
		startRemoteCluster(t)
		runRemoteSteps(t, []remoteStep{
			{"pool create postponed 9", 0, ""},
			{"pool schedule postponed --window " + pastWindow, 0, ""},
			{"pool schedule postponed --window " + futureWindow, 0, ""},
		})
		// Only the pool's state matters, whether the import is refused or not.
		_ = runRemoteStep(t.Context(), remoteStep{writeImportFile(t, "name,limit,windows\npostponed,9,"+pastWindow), 0, ""})
		runRemoteSteps(t, []remoteStep{{"grant create postponed 1", exitClosed, ""}})
	})
}
