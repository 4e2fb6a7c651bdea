package credentials

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/config"
)

// tokenPrefix lets secret scanners recognize a leaked token.
const tokenPrefix = "escrowd_"

// Role is a client's permission level. Each role includes the lower ones.
type Role uint8

// The roles, in ascending order.
const (
	RoleRead Role = iota + 1
	RoleSell
	RoleAdmin
)

var roleNames = [...]string{RoleRead: "read", RoleSell: "sell", RoleAdmin: "admin"}

func (role Role) String() string { return roleNames[role] }

// MarshalText returns the role's name.
func (role Role) MarshalText() ([]byte, error) { return []byte(role.String()), nil }

// UnmarshalText parses a role's name.
func (role *Role) UnmarshalText(text []byte) error {
	index := slices.Index(roleNames[:], string(text))
	if index < int(RoleRead) {
		return fmt.Errorf("role=%q must be read, sell or admin", text)
	}
	*role = Role(index)
	return nil
}

// Digest is the SHA-256 of a token. Tokens are 130 random bits, so a slow hash would add nothing.
type Digest [sha256.Size]byte

// MarshalText returns the digest in hexadecimal.
func (digest Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, digest[:]), nil }

// UnmarshalText parses a hexadecimal digest. The error omits the text, which may be a pasted token.
func (digest *Digest) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(digest) {
		return fmt.Errorf("sha256 must be %d hexadecimal digits", hex.EncodedLen(len(digest)))
	}
	*digest = Digest(decoded)
	return nil
}

// Token is the stored form of a bearer token.
type Token struct {
	Name  string `toml:"name"`
	Role  Role   `toml:"role"`
	Scope Scope  `toml:"scope,inline,omitempty"`
	// Digest is mandatory and encoded last, so that a truncated entry is invalid.
	Digest Digest `toml:"sha256"`
}

// TokenList is the content of the tokens file.
type TokenList struct {
	// Tokens is nil if the file lacks the key, and empty if every token was revoked.
	Tokens []Token `toml:"tokens"`
}

// LoadTokens reads and validates a tokens file.
func LoadTokens(path string) (*TokenList, error) {
	var parsed TokenList
	if err := config.ReadTOML(path, &parsed); err != nil {
		return nil, err
	}
	if parsed.Tokens == nil {
		return nil, fmt.Errorf("%s has no key=\"tokens\" and may be truncated; to refuse every token, write tokens = []", path)
	}
	list := TokenList{Tokens: parsed.Tokens[:0:0]}
	for index, token := range parsed.Tokens {
		if err := list.addToken(token); err != nil {
			return nil, fmt.Errorf("%s: tokens[%d]: %w", path, index, err)
		}
	}
	return &list, nil
}

// IssueToken adds a new token to the list and returns its secret, which is stored nowhere.
func (list *TokenList) IssueToken(name string, role Role, scope Scope) (secret string, err error) {
	secret = tokenPrefix + rand.Text()
	if err := list.addToken(Token{Name: name, Role: role, Scope: scope, Digest: sha256.Sum256([]byte(secret))}); err != nil {
		return "", err
	}
	return secret, nil
}

// RevokeToken deletes the named token from the list.
func (list *TokenList) RevokeToken(name string) error {
	index := list.findToken(name)
	if index < 0 {
		return fmt.Errorf("no token has name=%q", name)
	}
	list.Tokens = slices.Delete(list.Tokens, index, index+1)
	return nil
}

func (list *TokenList) addToken(token Token) error {
	if err := cmp.Or(config.ValidateName("name", token.Name), token.Scope.validate()); err != nil {
		return err
	}
	switch {
	case token.Role < RoleRead || token.Role > RoleAdmin:
		return fmt.Errorf("token name=%q needs a role of read, sell or admin", token.Name)
	case token.Digest == Digest{}:
		return fmt.Errorf("token name=%q has no sha256", token.Name)
	case list.findToken(token.Name) >= 0:
		return fmt.Errorf("a token with name=%q exists already", token.Name)
	case slices.ContainsFunc(list.Tokens, func(other Token) bool { return other.Digest == token.Digest }):
		return fmt.Errorf("token name=%q has the same sha256 as an earlier token", token.Name)
	}
	list.Tokens = append(list.Tokens, token)
	return nil
}

func (list *TokenList) findToken(name string) int {
	return slices.IndexFunc(list.Tokens, func(token Token) bool { return token.Name == name })
}
