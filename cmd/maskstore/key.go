package main

import (
	"errors"
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/fleet"
	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/provision"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/records/envelope"
)

func newKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "key",
		Short: "Rotate the key that encrypts values",
		Long: `Rotate the key that encrypts values. Old keys stay in the secrets file, so old values stay readable.

  1. "key add", then back up the secrets file.
  2. "fleet publish", or copy that file to every client and gateway, which read it again within 2 s.
  3. "key activate ID". From then on, a client that cannot get the key refuses to write.`,
	}
	command.AddCommand(newKeyAddCommand(), newKeyActivateCommand(), newKeyListCommand())
	return command
}

func newKeyAddCommand() *cobra.Command {
	command := addAdministration(&cobra.Command{
		Use:   "add",
		Short: "Add a value key, for decryption only",
		Args:  cobra.NoArgs,
	}, func(a *administration, _ []string) error {
		if err := membership.ConfirmMap(a); err != nil {
			return fmt.Errorf("no key was added, because only the current map shows whether the secrets file has every key: %w", err)
		}
		var id envelope.KeyID
		err := updateSecrets(a.command, func(secrets *envelope.Secrets) error {
			id = secrets.AddValueKey()
			return nil
		})
		if err != nil {
			return err
		}
		return printReport(a.command, map[string]any{"id": id}, func() error {
			_, err := fmt.Fprintf(a.command.OutOrStdout(), `Added value key %s. Back up the secrets file.
Run "maskstore fleet publish", or copy that file to every client and gateway.
Then run: maskstore key activate %[1]s
`, id)
			return err
		})
	})
	addJSONFlag(command)
	return command
}

func newKeyActivateCommand() *cobra.Command {
	command := addAdministration(&cobra.Command{
		Use:   "activate ID",
		Short: "Make every client encrypt new values with this key",
		Long: `Sign a cluster map that names the key, and send it to the servers.

Every write that starts afterwards uses the key. A client that cannot get it refuses to write, and
cannot read the new values. If "fleet publish" has ever run, it must have published this key.
The command does not wait for a running membership change.`,
		Args: cobra.ExactArgs(1),
	}, runKeyActivate)
	command.Flags().Bool("unpublished", false, `activate the key even if "fleet publish" has not delivered it to every host`)
	return command
}

func checkKeyIsPublished(command *cobra.Command, id envelope.KeyID, admin config.Client) error {
	if isSkipped, err := command.Flags().GetBool("unpublished"); isSkipped || err != nil {
		return err
	}
	store, err := openRecordStore(command)
	if err != nil {
		return err
	}
	defer store.Close()
	if err := fleet.CheckActivation(command.Context(), store, id, admin); err != nil {
		return fmt.Errorf(`%w; run "maskstore fleet publish", or pass --unpublished if you have copied the secrets file`, err)
	}
	return nil
}

func runKeyActivate(a *administration, arguments []string) error {
	var id envelope.KeyID
	if err := id.UnmarshalText([]byte(arguments[0])); err != nil {
		return newUsageError("%q: %w", arguments[0], err)
	}
	authority, err := a.configuration.LoadAuthority()
	if err != nil {
		return err
	}
	secrets, err := envelope.LoadSecrets(a.configuration.SecretsFile)
	if err != nil {
		return err
	}
	err = membership.PublishValueKey(a, authority.Key(), id[:], func(current *cluster.Map) error {
		if err := provision.CheckActivation(secrets, current, id); err != nil {
			return err
		}
		return checkKeyIsPublished(a.command, id, a.configuration)
	}, provision.ListEarlierKeys(secrets, id)...)
	if err != nil {
		return err
	}
	if err := updateSecrets(a.command, func(secrets *envelope.Secrets) error { return secrets.ActivateValueKey(id) }); err != nil {
		return err
	}
	_, err = fmt.Fprintf(a.command.OutOrStdout(), "Value key %s is active in epoch %d. A client that lacks it refuses to write.\n", id, a.Store().Map().Epoch)
	return err
}

// valueKeyReport describes a value key without its secret.
type valueKeyReport struct {
	ID        envelope.KeyID `json:"id"`
	CreatedAt time.Time      `json:"created_at"`
	IsActive  bool           `json:"active"`
}

func newKeyListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the value keys that this host has",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			client, err := loadConfig(command, config.LoadClient)
			if err != nil {
				return err
			}
			secrets, err := envelope.LoadSecrets(client.SecretsFile)
			if err != nil {
				return err
			}
			_, store, err := client.Open()
			if err != nil {
				return err
			}
			activeID, missingKeyErr := provision.SelectNewestKey(secrets, store.Map().ValueKeyID)
			var keys []valueKeyReport
			for _, key := range secrets.ValueKeys {
				keys = append(keys, valueKeyReport{ID: key.ID, CreatedAt: key.CreatedAt, IsActive: key.ID == activeID})
			}
			err = printReport(command, map[string]any{"keys": keys}, func() error {
				table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
				fmt.Fprintln(table, "ID\tCREATED\tACTIVE")
				for _, key := range keys {
					fmt.Fprintf(table, "%s\t%s\t%t\n", key.ID, key.CreatedAt.Format(time.RFC3339), key.IsActive)
				}
				return table.Flush()
			})
			return errors.Join(err, missingKeyErr)
		},
	}
	addConfigFlag(command, "client.toml")
	addJSONFlag(command)
	return command
}

func updateSecrets(command *cobra.Command, change func(*envelope.Secrets) error) error {
	issuer, err := openIssuer(command)
	if err != nil {
		return err
	}
	return issuer.UpdateSecrets(change)
}
