package credentials

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/config"
)

// revokedScopesSuffix is appended to the path of the tokens file, in which an earlier release would reject another key. No node reads it.
const revokedScopesSuffix = ".revoked"

// revokedScopes are those of the revoked restricted sellers. A settlement needs them to know who can have sent a call.
type revokedScopes struct {
	Scopes []Scope `toml:"scopes"`
}

func loadRevokedScopes(tokensPath string) (revoked revokedScopes, err error) {
	if err = config.ReadTOML(tokensPath+revokedScopesSuffix, &revoked); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return revoked, err
}

// SaveRevokedScope must precede the write of a tokens file without the named token.
func (list *TokenList) SaveRevokedScope(tokensPath, name string) error {
	index := list.findToken(name)
	if index < 0 || list.Tokens[index].Role < RoleSell || !list.Tokens[index].Scope.IsRestricted() {
		return nil
	}
	scope := list.Tokens[index].Scope
	revoked, err := loadRevokedScopes(tokensPath)
	if err != nil || slices.Contains(revoked.Scopes, scope) {
		return err
	}
	return config.WriteTOML(tokensPath+revokedScopesSuffix, revokedScopes{append(revoked.Scopes, scope)})
}

// LoadPossibleSenders is LoadTokens with a seller, without a name or a digest, for each revoked scope.
func LoadPossibleSenders(tokensPath string) (*TokenList, error) {
	list, err := LoadTokens(tokensPath)
	if err != nil {
		return nil, err
	}
	revoked, err := loadRevokedScopes(tokensPath)
	for _, scope := range revoked.Scopes {
		list.Tokens = append(list.Tokens, Token{Role: RoleSell, Scope: scope})
	}
	return list, err
}
