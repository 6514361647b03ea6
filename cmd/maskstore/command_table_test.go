package main

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

var (
	updatesManual  = flag.Bool("update", false, "rewrite the table of commands in docs/cli.md")
	generatedBlock = regexp.MustCompile(`(?s)(<!-- BEGIN GENERATED.*?-->\n).*(<!-- END GENERATED -->)`)
)

// writeCommandRows writes a table row for each descendant of parent that does more than print its help.
func writeCommandRows(table *strings.Builder, parent *cobra.Command) {
	for _, command := range parent.Commands() {
		if !command.IsAvailableCommand() {
			continue
		}
		if !command.HasSubCommands() || command.HasAvailableLocalFlags() {
			fmt.Fprintf(table, "| `%s` | %s |\n", strings.TrimPrefix(command.CommandPath(), "maskstore "), command.Short)
		}
		writeCommandRows(table, command)
	}
}

func TestCommandTableOfTheManualIsCurrent(t *testing.T) {
	const path = "../../docs/cli.md"
	page, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	markers := generatedBlock.FindSubmatch(page)
	if markers == nil {
		t.Fatalf("%s has no block that matches %s", path, generatedBlock)
	}
	var table strings.Builder
	writeCommandRows(&table, newRootCommand())
	expected := fmt.Sprintf("%s\n| Command | Purpose |\n|---|---|\n%s\n%s", markers[1], &table, markers[2])
	if *updatesManual {
		if err := os.WriteFile(path, generatedBlock.ReplaceAllLiteral(page, []byte(expected)), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if string(markers[0]) != expected {
		t.Errorf("the table of commands in %s is outdated; run go test ./cmd/maskstore -run CommandTable -update", path)
	}
}
