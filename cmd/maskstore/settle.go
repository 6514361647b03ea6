package main

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair"
)

func newSettleCommand() *cobra.Command {
	return addAdministration(&cobra.Command{
		Use:   "settle RECORD_ID...",
		Short: "Decide records that catch-up left undecided",
		Long: `Decide records that catch-up left undecided. "maskstore status" lists their IDs.

A record is undecided when a crashed writer left a version on a few servers while others
are silent or have lost their data. The repair agents cannot tell that version from a forgery,
because they hold no secret. This command decrypts it and, if a client wrote it, completes the write.
A record that is not undecided keeps its value.`,
		Example: "  maskstore settle --config admin.toml 6f1c0d5e8a7b49c2b3d4e5f60718293a",
		Args:    cobra.MinimumNArgs(1),
	}, runSettle)
}

func runSettle(a *administration, arguments []string) error {
	records := make([]wire.RecordID, len(arguments))
	for index, argument := range arguments {
		decoded, err := hex.DecodeString(argument)
		if err != nil || len(decoded) != len(wire.RecordID{}) {
			return newUsageError("RECORD_ID is %q, expected %d hexadecimal digits", argument, 2*len(wire.RecordID{}))
		}
		records[index] = wire.RecordID(decoded)
	}
	keyring, err := a.configuration.LoadKeyring(a.Store().Map())
	if err != nil {
		return err
	}
	var failures []error
	for _, record := range records {
		isAuthentic := func(version wire.Version, stored []byte) bool {
			_, err := keyring.Open(record, version, stored)
			return err == nil
		}
		switch version, err := repair.Settle(a, record, isAuthentic); {
		case err != nil:
			failures = append(failures, err)
		case version.IsZero():
			fmt.Fprintf(a.command.OutOrStdout(), "%s does not exist\n", record)
		default:
			fmt.Fprintf(a.command.OutOrStdout(), "%s has version %s\n", record, version)
		}
	}
	return errors.Join(failures...)
}
