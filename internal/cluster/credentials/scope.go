package credentials

import (
	"fmt"
	"strings"

	"github.com/escrowd/escrowd/internal/base/pathname"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// Scope restricts a token. An empty field restricts nothing.
type Scope struct {
	PoolPrefix string `toml:"pool_prefix,omitempty"`
	Channel    string `toml:"channel,omitempty"`
	IDPrefix   string `toml:"id_prefix,omitempty"`
}

// IsRestricted reports whether any field is set.
func (scope Scope) IsRestricted() bool { return scope != Scope{} }

// HasPool reports whether the token may use the pool.
func (scope Scope) HasPool(name string) bool { return strings.HasPrefix(name, scope.PoolPrefix) }

// HasID ignores the part of id that names its home, which ends with the first colon.
func (scope Scope) HasID(id string) bool {
	if strings.HasPrefix(id, "@") {
		_, id, _ = strings.Cut(id, ":")
	}
	return strings.HasPrefix(id, scope.IDPrefix)
}

func (scope Scope) validate() error {
	for _, field := range [][2]string{{"pool_prefix", scope.PoolPrefix}, {"channel", scope.Channel}, {"id_prefix", scope.IDPrefix}} {
		if err := pathname.Validate(field[0], field[1]); err != nil && field[1] != "" {
			return err
		}
	}
	if len(scope.Channel) > protocol.MaxChannelLength {
		return fmt.Errorf("channel=%q exceeds %d bytes", scope.Channel, protocol.MaxChannelLength)
	}
	return nil
}
