package main

import (
	"bytes"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/clinical/fhirimport"
)

// s1chart-6
func TestRepeatedUndoFailsAfterALaterRun(t *testing.T) {
	for laterRunID, expectsError := range map[string]bool{"": false, "north-3": true} {
		var output bytes.Buffer
		command := &cobra.Command{}
		command.SetOut(&output)
		runUndo := func(fhirimport.ImportOptions) (fhirimport.ImportResult, error) {
			return fhirimport.ImportResult{RunID: "north-2", EarlierUndo: &fhirimport.EarlierUndo{LaterRunID: laterRunID}}, nil
		}
		err := runAndReport(command, importReport{isUndo: true}, fhirimport.ImportOptions{}, runUndo)
		if (err != nil) != expectsError || !strings.Contains(output.String(), "run north-2 was already undone") {
			t.Errorf("with the later run %q: output %q, error %v; expected \"already undone\", and an error: %t",
				laterRunID, &output, err, expectsError)
		}
	}
}
