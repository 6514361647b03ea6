package fhirimport

import (
	"io"
	"strings"
	"testing"
)

func TestLaterImportSupersedesOneThatStillReadsItsInput(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	r := c.NewCommandRunner()
	const commandLine = "import --source north --allow-gap --exported-at 2026-01-01T00:00:00Z "
	first := r.NewCommand(commandLine + "/dev/stdin")
	var output strings.Builder
	first.Stderr = &output
	pipe, err := first.StdinPipe()
	requireNoError(t, err)
	requireNoError(t, first.Start())
	// This exceeds the pipe's buffer, so it returns only once the command reads.
	_, err = io.WriteString(pipe, formatAllergy("a", 1, "latex")+strings.Repeat("\n", 2<<20))
	requireNoError(t, err)
	r.WriteFile("corrected", formatAllergy("a", 0, "latex"))
	r.CheckCommand(commandLine+"corrected", 0, "1 added")
	requireNoError(t, pipe.Close())
	if err := first.Wait(); err == nil || !strings.Contains(output.String(), ErrSuperseded.Error()) {
		t.Errorf("error %v, output %q; expected %q", err, output.String(), ErrSuperseded)
	}
	c.CheckLists("latex", "")
}
