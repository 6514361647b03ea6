//go:build manual

package main

import (
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/cobra/doc"
)

// With this build tag the program writes a manual page for each command into the directory that its
// argument names. The tag keeps the generator's dependencies out of the released binary.
func init() {
	root := newRootCommand()
	root.DisableAutoGenTag = true
	cobra.CheckErr(doc.GenManTree(root, &doc.GenManHeader{Source: "maskstore", Manual: "maskstore manual"}, os.Args[1]))
	os.Exit(0)
}
