package cli

import (
	"crypto/sha256"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
)

func TestNoPrefixOfTheTokensFileRemovesAScope(t *testing.T) {
	initializeSecuredCluster(t)
	checkCommandLine(t, "token issue partner --role admin --pool-prefix a- --channel web --id-prefix p-", false, "")
	content, expected := readTestFile(t, tokensPath), credentials.Scope{PoolPrefix: "a-", Channel: "web", IDPrefix: "p-"}
	for length := range len(content) + 1 {
		requireNoError(t, os.WriteFile(tokensPath, content[:length], 0o600))
		if list, err := credentials.LoadTokens(tokensPath); err == nil && len(list.Tokens) == 4 && list.Tokens[3].Scope != expected {
			t.Errorf("length=%d: scope=%+v, expected %+v", length, list.Tokens[3].Scope, expected)
		}
	}
}

func TestTruncatedTokensFileOfAnEarlierReleaseRemovesNoScopeAtARunningNode(t *testing.T) {
	initializeSecuredCluster(t)
	const secret, scopeLine = "secret", "scope = {pool_prefix = 'a-'}\n"
	entry := fmt.Sprintf("[[tokens]]\nname = 'partner'\nrole = 'admin'\nsha256 = '%x'\n", sha256.Sum256([]byte(secret)))
	requireNoError(t, os.WriteFile(tokensPath, append(readTestFile(t, tokensPath), entry+scopeLine...), 0o600))
	store := openNodeCredentials(t, "fra-0")
	requireNoError(t, os.WriteFile(tokensPath, []byte(entry), 0o600))
	for range 2 {
		err := store.Reload()
		if token, _ := store.Authenticate([]byte(secret)); err == nil || token.Scope.PoolPrefix != "a-" {
			t.Errorf("scope=%+v err=%v, expected the previous scope and an error", token.Scope, err)
		}
	}
	if _, found := store.Authenticate([]byte(strings.TrimSpace(string(readTestFile(t, "private/sell.token"))))); found {
		t.Error("a token that the file lacks is still valid")
	}
}
