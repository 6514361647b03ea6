package main

import (
	"github.com/spf13/cobra"

	"pickett.example/maskstore"
)

func newPatchCommand() *cobra.Command {
	var flags writeFlags
	command := configureRecordCommand(&cobra.Command{
		Use:   "patch KEY [FILE]",
		Short: "Apply a JSON Patch to a record",
		Long: `Apply the RFC 6902 JSON Patch in FILE to the record's value. Without FILE, or if it is -, read standard input.
Concurrent patches are all applied. One that removes, moves or overwrites anything at or below an array element
must first test that element.` + exitCodeHelp,
		Example: `  echo '[{"op": "add", "path": "/allergies/-", "value": "latex"}]' |
    maskstore patch Patient/1042/AllergyIntolerance`,
		Args: requireKey(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if _, err := getConfigPath(command); err != nil {
				return err // before waiting for standard input
			}
			patch, err := readValue(command, arguments[1:])
			if err != nil {
				return err
			}
			return flags.runWrite(command, arguments[0], maskstore.ApplyPatch(patch))
		},
	})
	flags.addFlags(command)
	flags.addCorrectionFlag(command)
	return command
}
