package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/admin/survivors"
	"pickett.example/maskstore/internal/protocol/wire"
)

func newSettleCommand() *cobra.Command {
	var choice recovery.Choice
	var keys []string
	var showValues bool
	command := addAdministration(&cobra.Command{
		Use:   "settle [RECORD_ID...]",
		Short: "Show the candidates for an undecided record, and store your choice",
		Long: `Decide records that catch-up left undecided. "maskstore status" lists their IDs.

A record is undecided when a few servers hold a version that may be an acknowledged write or a
forgery. Without --choose or --delete, this command shows the candidates with their writers and
holders, and exits with 1. With one of them, it stores your choice as a new write.
The record is suspended meanwhile, and stays so after an interruption until you run the command again.
A record that a vote can decide needs no choice, and keeps its value.

An ID may also be a lying server's invention, or an auxiliary register from before an upgrade.
If no copy proves to which record it belongs, name the record with --key.`,
		Example: `  maskstore settle --config admin.toml 6f1c0d5e8a7b49c2b3d4e5f60718293a --values
  maskstore settle --config admin.toml 6f1c0d5e8a7b49c2b3d4e5f60718293a --choose 0b7e3f4c9d2a41c8a5e6f70819203b4c`,
		Args: cobra.ArbitraryArgs,
	}, func(a *administration, arguments []string) error {
		return runSettle(a, arguments, keys, choice, showValues)
	})
	command.Flags().StringArrayVar(&keys, "key", nil, "settle the record with this `KEY`; repeat it for several records")
	command.Flags().StringSliceVar(&choice.CandidateIDs, "choose", nil, "store the value of this `CANDIDATE`; repeat it for several records")
	command.Flags().BoolVar(&choice.IsDeletion, "delete", false, "reject every candidate, so that the record reads as not found")
	addDiscardUnreadableFlag(command, &choice.DiscardsUnreadable)
	command.Flags().BoolVar(&showValues, "values", false, "also show the decrypted values")
	command.MarkFlagsMutuallyExclusive("choose", "delete")
	addJSONFlag(command)
	return command
}

func runSettle(a *administration, arguments, keys []string, choice recovery.Choice, showValues bool) error {
	if len(arguments)+len(keys) == 0 {
		return newUsageError("expected a RECORD_ID or --key")
	}
	for _, key := range keys {
		if key == "" || len(key) > wire.MaxKeyBytes {
			return newUsageError("--key has %d bytes, expected 1 to %d", len(key), wire.MaxKeyBytes)
		}
	}
	records := make([]wire.RecordID, len(arguments))
	for index, argument := range arguments {
		if records[index].UnmarshalText([]byte(argument)) != nil {
			return newUsageError("RECORD_ID is %q, expected %d hexadecimal digits", argument, 2*len(wire.RecordID{}))
		}
	}
	keyring, err := a.configuration.LoadKeyring(a.Store().Map())
	if err != nil {
		return err
	}
	publish, unlock, err := a.lockRecovery()
	if err != nil {
		return err
	}
	defer unlock()
	ballots, err := survivors.Load(a.configuration.StateDirectory)
	if err != nil {
		return err
	}
	choice.Writer, choice.SaveBallot = a.Credentials.Identity().ID, ballots.Save
	settlements, err := recovery.Settle(a, publish, keyring, records, keys, choice)
	if !showValues {
		for _, settlement := range settlements {
			settlement.RemoveValues()
		}
	}
	return errors.Join(explainReadErrors(err), printReport(a.command, settlements, func() error {
		for _, settlement := range settlements {
			if _, err := fmt.Fprintln(a.command.OutOrStdout(), settlement); err != nil {
				return err
			}
		}
		return nil
	}))
}
