package credentials

import (
	"path/filepath"

	"github.com/escrowd/escrowd/internal/base/durable"
	"github.com/escrowd/escrowd/internal/cluster/config"
)

// Paths relative to the configuration file. Nodes need nothing from PrivateDirectory.
const (
	PrivateDirectory     = "private"
	DefaultAuthorityPath = PrivateDirectory + "/ca-key.pem"
)

// CreateAll gives a new configuration its security table, and writes a certificate authority, a
// certificate for each node, and one token for each role, named after it.
func CreateAll(file *config.File) error {
	file.Security = &config.Security{
		CAFile:               "credentials/ca.pem",
		CertificateDirectory: "credentials/nodes",
		TokensFile:           "credentials/tokens.toml",
	}
	privateDirectory := file.ResolvePath(PrivateDirectory)
	if err := durable.CreateDirectory(privateDirectory, 0o700); err != nil {
		return err
	}
	authority, err := CreateAuthority(file.ResolvePath(DefaultAuthorityPath))
	if err != nil {
		return err
	}
	if err := authority.ReplaceBundle(file.ResolvePath(file.Security.CAFile)); err != nil {
		return err
	}
	for _, id := range file.Cluster.ListNodes() {
		node := file.Cluster.GetNode(id)
		if err := authority.IssueCertificate(GetCertificatePath(file, node.Name), node, DefaultValidity, file.Cluster.SharedNames...); err != nil {
			return err
		}
	}
	var tokens TokenList
	for role := RoleRead; role <= RoleAdmin; role++ {
		secret, err := tokens.IssueToken(role.String(), role, Scope{})
		if err != nil {
			return err
		}
		if err := config.ReplaceFile(filepath.Join(privateDirectory, role.String()+".token"), []byte(secret+"\n"), 0o600); err != nil {
			return err
		}
	}
	return config.WriteTOML(file.ResolvePath(file.Security.TokensFile), tokens)
}
