package main

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/gateway/token"
)

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{Use: "token", Short: "Add, list and revoke the tokens of a gateway"}
	for _, subcommand := range []*cobra.Command{newTokenAddCommand(), newTokenListCommand(), newTokenRevokeCommand()} {
		addConfigFlag(subcommand, "gateway.toml")
		subcommand.ValidArgsFunction = cobra.NoFileCompletions
		command.AddCommand(subcommand)
	}
	return command
}

func newTokenAddCommand() *cobra.Command {
	var rules []string
	var expiry string
	command := &cobra.Command{
		Use:   "add NAME --allow RULE...",
		Short: "Create a token for certain keys, and print it",
		Long: `Create a token for certain keys, and print it. Only its hash is stored, so it cannot be shown again.
A running gateway accepts it within 2 s, and writes NAME to its audit log.

A rule is read:PATTERN, write:PATTERN or last-known:PATTERN. write also allows reading and deleting.
Only last-known allows the downtime read, whose values may be stale. A pattern matches
whole keys: * stands for one segment between slashes, and a final ** for the rest of the key.`,
		Example: `  maskstore token add pharmacy --allow 'read:Patient/*/MedicationRequest' --expires 90d > pharmacy.token
  maskstore token add portal-7 --allow 'read:Patient/7/**' --allow 'write:Patient/7/note'`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			name := arguments[0]
			scope, scopeErr := token.ParseScope(rules)
			expiresAt, expiryErr := token.ParseExpiry(expiry, time.Now())
			if err := errors.Join(token.ValidateName(name), scopeErr, expiryErr); err != nil {
				return usageError{err}
			}
			gateway, err := loadConfig(command, config.LoadGateway)
			if err != nil {
				return err
			}
			secret, err := token.Add(gateway.TokenFile, name, scope, expiresAt)
			if err != nil {
				return err
			}
			command.PrintErrf("Added the token %s. Expires: %s.\n", name, formatTokenExpiry(expiresAt))
			_, err = fmt.Fprintln(command.OutOrStdout(), secret)
			return err
		},
	}
	command.Flags().StringArrayVar(&rules, "allow", nil, "allow what `RULE` names: read:PATTERN, write:PATTERN or last-known:PATTERN; repeatable")
	command.Flags().StringVar(&expiry, "expires", token.NoExpiry, "`WHEN` the token expires: a period such as 90d or 12h, or a date in UTC")
	requireFlags(command, "allow")
	return command
}

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the names, expiries and scopes of the tokens",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			gateway, err := loadConfig(command, config.LoadGateway)
			if err != nil {
				return err
			}
			tokens, listErr := token.List(gateway.TokenFile)
			report := map[string]any{"tokens": append([]token.Token{}, tokens...)}
			printErr := printReport(command, report, func() error { return printTokens(command.OutOrStdout(), tokens) })
			return errors.Join(listErr, printErr)
		},
	}
	addJSONFlag(command)
	return command
}

func printTokens(output io.Writer, tokens []token.Token) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tEXPIRES\tSTATE\tALLOW")
	for _, t := range tokens {
		state := "valid"
		if t.IsExpired(time.Now()) {
			state = "expired"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%v\n", t.Name, formatTokenExpiry(t.ExpiresAt), state, t.Scope[0])
		for _, rule := range t.Scope[1:] {
			fmt.Fprintf(table, "\t\t\t%v\n", rule)
		}
	}
	return table.Flush()
}

func formatTokenExpiry(expiresAt time.Time) string {
	if expiresAt.IsZero() {
		return token.NoExpiry
	}
	return expiresAt.Format(time.RFC3339)
}

func newTokenRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "revoke NAME",
		Short: "Remove a token",
		Long:  "Remove every token with this name. A running gateway refuses it within 2 s, also in the requests that are in progress.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			gateway, err := loadConfig(command, config.LoadGateway)
			if err != nil {
				return err
			}
			if err := token.Revoke(gateway.TokenFile, arguments[0]); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Revoked the token %s. A running gateway refuses it within 2 s.\n", arguments[0])
			return err
		},
	}
}
