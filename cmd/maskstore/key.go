package main

import (
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/provision"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/envelope"
)

func newKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "key",
		Short: "Rotate the key that encrypts values",
		Long: `Rotate the key that encrypts values. Old keys stay in the secrets file, so old values stay readable.

  1. "key add", then back up the secrets file and copy it to every client and gateway.
  2. "key activate ID", then copy the file again.

A running client or gateway reads the file again within 2 s.`,
	}
	command.AddCommand(newKeyAddCommand(), newKeyActivateCommand(), newKeyListCommand())
	return command
}

func newKeyAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add",
		Short: "Add a value key, for decryption only",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var id envelope.KeyID
			err := updateSecrets(command, func(secrets *envelope.Secrets) error {
				id = secrets.AddValueKey()
				return nil
			})
			if err != nil {
				return err
			}
			return printReport(command, map[string]any{"id": id}, func() error {
				_, err := fmt.Fprintf(command.OutOrStdout(), "Added value key %s. Back up the secrets file and copy it to every client and gateway.\nThen run: maskstore key activate %s\n", id, id)
				return err
			})
		},
	}
	addConfigFlag(command, provision.AdminConfigFileName)
	addJSONFlag(command)
	return command
}

func newKeyActivateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "activate ID",
		Short: "Encrypt new values with a key that every client already has",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var id envelope.KeyID
			if err := id.UnmarshalText([]byte(arguments[0])); err != nil {
				return newUsageError("%q: %w", arguments[0], err)
			}
			if err := updateSecrets(command, func(secrets *envelope.Secrets) error { return secrets.ActivateValueKey(id) }); err != nil {
				return err
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "Activated value key %s. Copy the secrets file to every client and gateway.\n", id)
			return err
		},
	}
	addConfigFlag(command, provision.AdminConfigFileName)
	return command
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
			var keys []valueKeyReport
			for _, key := range secrets.ValueKeys {
				keys = append(keys, valueKeyReport{ID: key.ID, CreatedAt: key.CreatedAt, IsActive: key.ID == secrets.ActiveValueKey})
			}
			return printReport(command, map[string]any{"keys": keys}, func() error {
				table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
				fmt.Fprintln(table, "ID\tCREATED\tACTIVE")
				for _, key := range keys {
					fmt.Fprintf(table, "%s\t%s\t%t\n", key.ID, key.CreatedAt.Format(time.RFC3339), key.IsActive)
				}
				return table.Flush()
			})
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
