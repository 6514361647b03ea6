package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/fleet"
	"pickett.example/maskstore/internal/admin/provision"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/util/progress"
)

func newFleetCommand() *cobra.Command {
	publish := &cobra.Command{
		Use:   "publish",
		Short: "Store each client's latest certificate and the value keys in the cluster",
		Long: `Store each workstation's and gateway's latest certificate in the cluster, together with the
value keys, which are encrypted to that host's private key. The hosts then update their own files.

Run it after "cert renew", "cert issue", "key add" and "recover". First revoke every host that
should not get the keys. After an interruption, run the command again.`,
		Example: "  maskstore cert renew --expiring --dir renewed && maskstore fleet publish",
		Args:    cobra.NoArgs,
		RunE:    runFleetPublish,
	}
	addConfigFlag(publish, provision.AdminConfigFileName)
	addJSONFlag(publish)
	publish.Flags().Bool("withdraw-keys", false, "replace published value keys that the secrets file lacks, because their directory is lost")
	command := &cobra.Command{Use: "fleet", Short: "Deliver certificates and value keys to workstations and gateways"}
	command.AddCommand(publish)
	return command
}

func runFleetPublish(command *cobra.Command, _ []string) error {
	admin, err := loadConfig(command, config.LoadClient)
	if err != nil {
		return err
	}
	publication, err := fleet.NewPublication(command.Context(), admin)
	if err != nil {
		return err
	}
	if publication.WithdrawsKeys, err = command.Flags().GetBool("withdraw-keys"); err != nil {
		return err
	}
	store, err := openRecordStore(command)
	if err != nil {
		return err
	}
	defer store.Close()
	bar := progress.NewBar(command.ErrOrStderr(), "publishing", int64(publication.CountHosts()), "hosts")
	report, err := publication.Publish(command.Context(), store, func() { _ = bar.Add64(1) })
	_ = bar.Exit() // A failure to draw does not concern the publication.
	if err != nil {
		return fmt.Errorf("the publication is incomplete; run the command again: %w", err)
	}
	return printReport(command, report, func() error {
		_, err := fmt.Fprintf(command.OutOrStdout(), "Published to %d hosts. Records written: %d.\n", report.HostCount, report.WrittenCount)
		return err
	})
}

func openRecordStore(command *cobra.Command) (*records.Store, error) {
	s, err := openSession(command)
	if err != nil {
		return nil, err
	}
	keyring, err := s.config.LoadKeyring(s.store.Map())
	if err != nil {
		return nil, errors.Join(err, s.coordinator.Close())
	}
	return records.NewStore(s.coordinator, keyring), nil
}
