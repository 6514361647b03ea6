package main

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/domainloss"
	"pickett.example/maskstore/internal/admin/inventory"
	"pickett.example/maskstore/internal/admin/provision"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
)

// defaultRepairAgent runs on the administrator's machine.
var defaultRepairAgent = cluster.Server{ID: "repair-1", Address: "127.0.0.1:7490"}

func newInitCommand() *cobra.Command {
	var spec provision.Spec
	var inventoryPath, directory string
	var repairAgents []string
	command := &cobra.Command{
		Use:   "init --inventory FILE --dir DIRECTORY",
		Short: "Create a cluster's map, certificate authority, secrets and host bundles",
		Long: `Create a cluster's map, certificate authority, secrets and host bundles.

The inventory is a CSV file with the columns id, site and address, and optionally
region, owner, listen and monitor_listen. Each member of a group is at a different site,
so it needs at least as many sites as the group size. No existing file is replaced.`,
		Example: "  maskstore init --inventory servers.csv --dir cluster \\\n    --repair-agent repair-1@north=10.0.0.11:7490 --repair-agent repair-2@south=10.0.0.12:7490",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if spec.RepairAgents, err = parseRepairAgents(repairAgents); err != nil {
				return err
			}
			if spec.Servers, err = inventory.Load(inventoryPath); err != nil {
				return err
			}
			if err := provision.CreateCluster(directory, spec); err != nil {
				return err
			}
			return printInitSummary(command.OutOrStdout(), directory, spec)
		},
	}
	flags := command.Flags()
	flags.StringVar(&inventoryPath, "inventory", "", "CSV `FILE` of the servers")
	flags.StringVar(&directory, "dir", "", "`DIRECTORY` to write")
	flags.IntVar(&spec.Faults, "faults", 2, "Byzantine servers that each group masks (b)")
	flags.IntVar(&spec.GroupSize, "group-size", 0, "servers that store each record (default 4b+2 if there are that many sites)")
	flags.IntVar(&spec.PartitionCount, "partitions", cluster.DefaultPartitionCount, "number of partitions")
	flags.StringArrayVar(&repairAgents, "repair-agent", []string{defaultRepairAgent.ID + "=" + defaultRepairAgent.Address}, "a repair agent, as `ID@SITE=HOST:PORT`; repeatable")
	flags.StringVar(&spec.GatewayListen, "gateway-listen", provision.DefaultGatewayListen, "`ADDRESS` in gateway.toml")
	addUnlistedSiteFlag(command, &spec.AllowsUnlistedSite)
	requireFlags(command, "inventory", "dir")
	return command
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

func parseRepairAgents(values []string) ([]provision.Daemon, error) {
	var agents []provision.Daemon
	for _, value := range values {
		name, address, ok := strings.Cut(value, "=")
		id, site, _ := strings.Cut(name, "@")
		if !ok {
			return nil, newUsageError("--repair-agent is %q, expected ID@SITE=HOST:PORT", value)
		}
		agents = append(agents, provision.Daemon{Server: cluster.Server{ID: id, Site: site, Address: address}})
	}
	return agents, nil
}

func printInitSummary(output io.Writer, directory string, spec provision.Spec) error {
	summary := fmt.Sprintf(`Created a cluster of %d servers at %d sites that masks %d faults in each group of %d.

Copy each of these directories to its host. They contain no cluster secrets.
  %s: run "maskstore server --config server.toml"
  %s: run "maskstore repair --config repair.toml", not on a server's host
Once they all run, put the cluster into service: maskstore cluster activate --config %s

client.toml, gateway.toml and admin.toml work in this directory.
For another workstation or gateway, run "maskstore bundle".

Back up these files now, keep them off the servers, and repeat after each change:
  %s: without it, no record can be decrypted
  %s: the authority's key, the issued certificates and the latest map
  admin.toml, ca.crt and cluster.map
`, len(spec.Servers), spec.CountSites(), spec.Faults, spec.GetGroupSize(),
		provision.GetServerDirectory(directory, "<id>"), provision.GetRepairDirectory(directory, "<id>"), filepath.Join(directory, provision.AdminConfigFileName),
		filepath.Join(directory, provision.SecretsFileName), filepath.Join(directory, provision.AdminDirectoryName))
	if notes := describeMissingSlack(spec.Faults, spec.GetGroupSize(), spec.CountSites()); notes != "" {
		summary += "\n" + notes
	}
	if slices.Equal(inventory.GetServers(spec.RepairAgents), []cluster.Server{defaultRepairAgent}) {
		summary += "\nThe only repair agent is on this machine. In production, name two or more with --repair-agent.\n"
	}
	if _, err := io.WriteString(output, summary); err != nil {
		return err
	}
	return printDomainLosses(output, directory)
}

func printDomainLosses(output io.Writer, directory string) error {
	admin, err := config.LoadClient(filepath.Join(directory, provision.AdminConfigFileName))
	if err != nil {
		return err
	}
	issuer, err := provision.OpenIssuer(admin)
	if err != nil {
		return err
	}
	return domainloss.ComputeReport(issuer.Map(), nil).WriteText(output)
}

// describeMissingSlack returns a line for each reserve that a cluster of this size lacks.
func describeMissingSlack(faults, groupSize, siteCount int) (notes string) {
	if preferred := provision.GetPreferredGroupSize(faults); groupSize < preferred {
		notes += fmt.Sprintf("Groups of %d have no spare member: after a restart with %d members down, a record may need \"maskstore settle\". Groups of %d, at as many sites, avoid that.\n",
			groupSize, faults, preferred)
	}
	if faults > 0 && siteCount == groupSize {
		notes += fmt.Sprintf("No site is spare: every group uses all %d sites, so a quarantine can re-replicate a site's records only to a new site.\n", siteCount)
	}
	return notes
}
