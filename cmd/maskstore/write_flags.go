package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/gateway"
)

// writeFlags holds the flags that put, delete and patch share.
type writeFlags struct {
	ifVersion        versionFlag
	isAbsentExpected bool
	requestID        string
	actor            string
	isCorrection     bool
}

func (f *writeFlags) addFlags(command *cobra.Command) {
	command.Flags().Var(&f.ifVersion, "if-version", "write only if the record has `VERSION`, from get --version-file")
	command.Flags().StringVar(&f.requestID, "request-id", "",
		"take effect at most once, however often the command is repeated with this `ID`")
	command.Flags().StringVar(&f.actor, "actor", "", "the `NAME` of the person or program that the history shows for this write")
}

func (f *writeFlags) addCorrectionFlag(command *cobra.Command) {
	command.Flags().BoolVar(&f.isCorrection, "correction", false,
		"declare that a Patient with another name, birth date, gender or identifiers is the chart's person")
}

// addAbsenceFlag must follow addFlags.
func (f *writeFlags) addAbsenceFlag(command *cobra.Command) {
	command.Flags().BoolVar(&f.isAbsentExpected, "if-absent", false, "write only if the record was never written")
	command.MarkFlagsMutuallyExclusive("if-version", "if-absent")
}

func (f *writeFlags) runWrite(command *cobra.Command, key string, change maskstore.Change) error {
	// An unset variable in a script must not silently remove the protection.
	if command.Flags().Changed("request-id") && f.requestID == "" {
		return newUsageError("--request-id is empty, expected a text that is unique to this edit, such as a UUID")
	}
	request := maskstore.WriteRequest{Key: key, Change: change, IfVersion: f.ifVersion.version, RequestID: f.requestID, Actor: f.actor}
	request.IsCorrection = f.isCorrection
	if f.isAbsentExpected {
		request.IfVersion = &maskstore.Version{}
	}
	return runWithClient(command, func(ctx context.Context, client *maskstore.Client) error {
		_, err := client.Write(ctx, request)
		if errors.Is(err, maskstore.ErrPersonChange) {
			return fmt.Errorf("%w; --correction declares a correction", err)
		}
		return err
	})
}

// versionFlag is the value of --if-version.
type versionFlag struct{ version *maskstore.Version }

func (*versionFlag) Type() string { return "version" }

func (f *versionFlag) String() string {
	if f.version == nil {
		return ""
	}
	return f.version.String()
}

// Set also accepts an ETag, and the line ending of a version file.
func (f *versionFlag) Set(text string) error {
	version, err := gateway.ParseETag(strings.TrimSpace(text))
	f.version = &version
	return err
}
