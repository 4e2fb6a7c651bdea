package cli

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
)

func newCertCommand() *cobra.Command {
	return newCommandGroup("cert", "Issue node certificates and rotate the certificate authority",
		newCertIssueCommand(), newCertNewCACommand(), newCertRetireCACommand())
}

// addAuthorityFlag returns a function that resolves the flag once the configuration is loaded.
func addAuthorityFlag(command *cobra.Command) func(*config.File) string {
	path := command.Flags().String("ca-key", "", "CA certificate and key (default "+credentials.DefaultAuthorityPath+" beside the configuration)")
	return func(file *config.File) string {
		return cmp.Or(*path, file.ResolvePath(credentials.DefaultAuthorityPath))
	}
}

func newCertIssueCommand() *cobra.Command {
	command := &cobra.Command{Use: "issue [NODE...]", Short: "Replace the key and certificate of the named nodes, or of all"}
	validity := command.Flags().Duration("validity", credentials.DefaultValidity, "lifetime of the certificates")
	var sharedNames []string
	addSharedNameFlag(command, &sharedNames)
	getAuthorityPath := addAuthorityFlag(command)
	return bindConfigEdit(command, requireSecurity(func(command *cobra.Command, file *config.File, names []string) error {
		if *validity <= 0 {
			return fmt.Errorf("--validity=%s must be positive", *validity)
		}
		if len(names) == 0 {
			names = listNodeNames(file)
		}
		previousCount := len(file.Cluster.SharedNames)
		for _, name := range sharedNames {
			if !slices.Contains(file.Cluster.SharedNames, name) {
				file.Cluster.SharedNames = append(file.Cluster.SharedNames, name)
			}
		}
		if err := file.Validate(); err != nil {
			return err
		}
		if err := issueCertificates(command, file, getAuthorityPath(file), names, *validity); err != nil || len(file.Cluster.SharedNames) == previousCount {
			return err
		}
		if err := file.Save(); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Updated %s, so that later certificates keep shared_names=%q.\n", file.Path, file.Cluster.SharedNames)
		return nil
	}))
}

func addSharedNameFlag(command *cobra.Command, names *[]string) {
	command.Flags().StringSliceVar(names, "shared-name", nil, "DNS `name` or IP address of a load balancer, added to shared_names and to the certificates; repeatable")
}

func issueCertificates(command *cobra.Command, file *config.File, authorityPath string, names []string, validity time.Duration) error {
	authority, err := credentials.LoadAuthority(authorityPath)
	if err != nil {
		return err
	}
	if err := authority.RequireTrust(file.ResolvePath(file.Security.CAFile)); err != nil {
		return fmt.Errorf("%s: %w", authorityPath, err)
	}
	for _, name := range names {
		id, err := file.FindNode(name)
		if err != nil {
			return err
		}
		node, path := file.Cluster.GetNode(id), credentials.GetCertificatePath(file, name)
		if err := authority.IssueCertificate(path, node, validity, file.Cluster.SharedNames...); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Copy it to host %s.\n", path, node.GetPeerHost())
	}
	return nil
}

func listNodeNames(file *config.File) []string {
	var names []string
	for _, id := range file.Cluster.ListNodes() {
		if node := file.Cluster.GetNode(id); !node.IsRemoved() {
			names = append(names, node.Name)
		}
	}
	return names
}

func newCertNewCACommand() *cobra.Command {
	command := &cobra.Command{Use: "new-ca", Short: "Replace the CA key, and trust the new CA beside the old one", Args: cobra.NoArgs}
	getAuthorityPath := addAuthorityFlag(command)
	return bindConfigEdit(command, requireSecurity(func(command *cobra.Command, file *config.File, _ []string) error {
		bundlePath := file.ResolvePath(file.Security.CAFile)
		if err := credentials.ReplaceAuthority(getAuthorityPath(file), bundlePath); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Updated %s. Copy it to every host and client before you run \"escrowd cert issue\":\n"+
			"any that lacks it refuses the new certificates.\n", bundlePath)
		return nil
	}))
}

func newCertRetireCACommand() *cobra.Command {
	command := &cobra.Command{Use: "retire-ca", Short: "Stop trusting every CA but the newest", Args: cobra.NoArgs}
	getAuthorityPath := addAuthorityFlag(command)
	return bindConfigEdit(command, requireSecurity(func(command *cobra.Command, file *config.File, _ []string) error {
		authority, err := credentials.LoadAuthority(getAuthorityPath(file))
		if err != nil {
			return err
		}
		for _, name := range listNodeNames(file) {
			if err := authority.VerifyCertificate(credentials.GetCertificatePath(file, name), name); err != nil {
				return fmt.Errorf("node=%s has no certificate from the newest CA; run \"escrowd cert issue\" first: %w", name, err)
			}
		}
		bundlePath := file.ResolvePath(file.Security.CAFile)
		if err := authority.ReplaceBundle(bundlePath); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Updated %s. Copy it to every host and client once each host has its new certificate:\n"+
			"a node with an old one is refused.\n", bundlePath)
		return nil
	}))
}
