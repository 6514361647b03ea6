package main

import (
	"strings"

	"github.com/spf13/cobra"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/gateway"
)

// conditionFlags holds --if-version and --if-absent. It is also the flag value of the former.
type conditionFlags struct {
	expected         maskstore.Version // zero means absent or deleted
	hasVersion       bool
	isAbsentExpected bool
}

func (f *conditionFlags) Type() string { return "version" }

func (f *conditionFlags) String() string {
	if !f.hasVersion {
		return ""
	}
	return f.expected.String()
}

// Set also accepts an ETag, and the line ending of a version file.
func (f *conditionFlags) Set(text string) (err error) {
	f.hasVersion = true
	f.expected, err = gateway.ParseETag(strings.TrimSpace(text))
	return err
}

func (f *conditionFlags) isConditional() bool { return f.hasVersion || f.isAbsentExpected }

func (f *conditionFlags) addVersionFlag(command *cobra.Command) {
	command.Flags().Var(f, "if-version", "write only if the record has `VERSION`, from get --version-file")
}

// addAbsenceFlag must follow addVersionFlag.
func (f *conditionFlags) addAbsenceFlag(command *cobra.Command) {
	command.Flags().BoolVar(&f.isAbsentExpected, "if-absent", false, "write only if the record is absent or deleted")
	command.MarkFlagsMutuallyExclusive("if-version", "if-absent")
}
