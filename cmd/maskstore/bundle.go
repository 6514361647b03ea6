package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/provision"
)

func newBundleCommand() *cobra.Command {
	var bundle provision.Bundle
	var directory, requestPath string
	var allowsUnlistedSite bool
	command := &cobra.Command{
		Use:   "bundle server|repair|client|gateway --id ID --site SITE --dir DIRECTORY",
		Short: "Create the directory of a new server, repair agent, workstation or gateway",
		Long: `Create a relocatable directory with the configuration, certificate and map of one host.

A client's or gateway's bundle contains the cluster's secrets, so the servers must be running
to confirm that those are current. With --request, the bundle has no private key:
the host keeps the key that "cert request" created.
A new server stores nothing until "cluster apply" adds it to the map.`,
		Example: `  maskstore bundle client --id ward-7 --site north --dir ward-7
  maskstore bundle server --id north-5 --site north --address 10.1.0.5:7400 --dir north-5`,
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		ValidArgs: []string{string(provision.KindServer), string(provision.KindRepair), string(provision.KindClient), string(provision.KindGateway)},
		RunE: func(command *cobra.Command, arguments []string) error {
			bundle.Kind, bundle.Validity = provision.Kind(arguments[0]), getValidity(command)
			if bundle.Address == "" && bundle.Listen == "" && bundle.Kind != provision.KindClient {
				if bundle.Kind != provision.KindGateway {
					return newUsageError("a %s bundle needs --address or --listen", bundle.Kind)
				}
				bundle.Listen = provision.DefaultGatewayListen
			}
			issuer, err := openBundleIssuer(command, bundle.Kind)
			if err == nil && requestPath != "" {
				bundle.RequestPEM, err = os.ReadFile(requestPath)
			}
			if err != nil {
				return err
			}
			issuer.AllowsUnlistedSite = allowsUnlistedSite
			if err := issuer.CreateBundle(directory, bundle); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created %s. Copy %s to the host.\n", filepath.Join(directory, bundle.Kind.GetConfigFileName()), directory)
			if requestPath != "" {
				fmt.Fprintf(command.OutOrStdout(), "There, move the private key into it as %s.\n", bundle.Kind.GetKeyFileName())
			}
			return nil
		},
	}
	addConfigFlag(command, provision.AdminConfigFileName)
	addValidityFlag(command)
	flags := command.Flags()
	flags.StringVar(&bundle.ID, "id", "", "the host's `ID`")
	flags.StringVar(&bundle.Site, "site", "", "the host's `SITE`; a quarantine of the site revokes the certificate")
	flags.StringVar(&bundle.Address, "address", "", "`HOST:PORT` at which others reach the daemon")
	flags.StringVar(&bundle.Listen, "listen", "", "`ADDRESS` to listen on (default: the port of --address)")
	flags.StringVar(&bundle.MonitorListen, "monitor-listen", "", "`ADDRESS` of the metrics and health endpoints")
	flags.StringVar(&requestPath, "request", "", "the host's signing request `FILE`")
	flags.StringVar(&directory, "dir", "", "`DIRECTORY` to create")
	addUnlistedSiteFlag(command, &allowsUnlistedSite)
	requireFlags(command, "id", "site", "dir")
	command.AddCommand(newBundleInstallCommand())
	return command
}

// openBundleIssuer requires the current map for a bundle with the secrets.
func openBundleIssuer(command *cobra.Command, kind provision.Kind) (*provision.Issuer, error) {
	issuer, err := openIssuer(command)
	if err != nil {
		return nil, err
	}
	if kind.HasSecrets() {
		return issuer, issuer.ConfirmState(command.Context())
	}
	return issuer, issuer.RefreshState(command.Context())
}

func newBundleInstallCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "install BUNDLE DIRECTORY",
		Short: "Copy a bundle into the directory from which its host runs",
		Long: `Copy a bundle into the directory from which its host runs.

It copies only the files that DIRECTORY lacks, so repeating it keeps a renewed certificate, newer
secrets and edited files. It refuses a directory that belongs to another cluster or host.
Only a gateway's first installation copies its token file.`,
		Example: "  maskstore bundle install north-1 /var/lib/maskstore/server",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			keptNames, err := provision.InstallBundle(arguments[0], arguments[1])
			for _, name := range keptNames {
				fmt.Fprintf(command.OutOrStdout(), "Kept %s, which differs from the bundle's.\n", filepath.Join(arguments[1], name))
			}
			return err
		},
	}
}

func addUnlistedSiteFlag(command *cobra.Command, isAllowed *bool) {
	command.Flags().BoolVar(isAllowed, "unlisted-site", false, "accept a site that has no server")
}
