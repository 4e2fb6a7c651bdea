package cli

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// backupInputs is the content of the files with which a backup reaches the cluster.
type backupInputs struct {
	file        *config.File
	configText  []byte
	token       string
	authorities *x509.CertPool
}

func (inputs *backupInputs) isEqual(other *backupInputs) bool {
	return bytes.Equal(inputs.configText, other.configText) && inputs.token == other.token && inputs.authorities.Equal(other.authorities)
}

// reloadInputs adopts changed files, such as a configuration with added or recovered shards. After an error it has changed nothing.
func (run *backupRun) reloadInputs() (hasChanged bool, err error) {
	var next backupInputs
	if next.file, next.configText, err = config.LoadWithText(run.file.Path); err != nil {
		return false, err
	}
	if next.file.Cluster.ID != run.file.Cluster.ID {
		return false, fmt.Errorf("file=%q now describes cluster=%q, expected %q", run.file.Path, next.file.Cluster.ID, run.file.Cluster.ID)
	}
	if next.token, err = readToken(run.flags.tokenFile); err != nil {
		return false, err
	}
	if security := next.file.Security; security != nil {
		if next.authorities, err = credentials.LoadClientAuthorities(cmp.Or(run.flags.caFile, next.file.ResolvePath(security.CAFile))); err != nil {
			return false, fmt.Errorf("--ca-file: %w", err)
		}
	}
	hasChanged, run.backupInputs = !next.isEqual(&run.backupInputs), next
	return hasChanged, nil
}

// saveConfig keeps the backup restorable with its own configuration. Until every shard has accepted the command's, that replaces
// only one that could not restore what the command is about to add.
func (run *backupRun) saveConfig(isAccepted bool) error {
	path := filepath.Join(run.directory, config.FileName)
	saved, savedText, err := config.LoadWithText(path)
	if bytes.Equal(savedText, run.configText) || !isAccepted && err == nil && hasAllIncarnations(saved.Cluster, run.file.Cluster) {
		return nil
	}
	return config.ReplaceFile(path, run.configText, 0o644)
}

func hasAllIncarnations(cluster, other *topology.Cluster) bool {
	return cluster.ID == other.ID && !slices.ContainsFunc(other.ListShards(), func(shard topology.ShardID) bool {
		return !cluster.HasShard(shard) || cluster.GetRecoveryNumber(shard) < other.GetRecoveryNumber(shard)
	})
}
