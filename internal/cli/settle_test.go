package cli

import (
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestSharedScopesAreThoseOfRestrictedSellersWithoutAnIDPrefix(t *testing.T) {
	t.Parallel()
	tokens := &credentials.TokenList{Tokens: []credentials.Token{
		{Role: credentials.RoleSell},
		{Role: credentials.RoleRead, Scope: credentials.Scope{PoolPrefix: "reader"}},
		{Role: credentials.RoleSell, Scope: credentials.Scope{PoolPrefix: "own", IDPrefix: "own-"}},
		{Role: credentials.RoleSell, Scope: credentials.Scope{Channel: "fans"}},
		{Role: credentials.RoleAdmin, Scope: credentials.Scope{Channel: "fans"}},
		{Role: credentials.RoleSell, Scope: credentials.Scope{PoolPrefix: "a"}},
	}}
	if scopes, expected := listSharedScopes(tokens), []protocol.GrantScope{{Channel: "fans"}, {PoolPrefix: "a"}}; !slices.Equal(scopes, expected) {
		t.Errorf("scopes=%+v, expected %+v", scopes, expected)
	}
}
