package report

import (
	"strings"
	"testing"
)

func TestLieIsComparedWithTheReferencesAroundIt(t *testing.T) {
	var comparison LieComparison
	for index, name := range []string{"stopped", "forge", "stopped", "silent", "stopped"} {
		run := LieRun{Name: name, IsReference: name == "stopped", Reports: []*Report{{}}}
		run.Reports[0].Overall.Reads.P99 = []float64{10, 30, 20, 45, 40}[index]
		comparison = append(comparison, run)
	}
	var text strings.Builder
	err := comparison.WriteText(&text)
	if err != nil || !strings.Contains(text.String(), "45.0 (1.50x)") || !strings.HasSuffix(text.String(), "max_ratio=2.00 behavior=forge\n") {
		t.Fatalf("error is %v and text is:\n%s", err, &text)
	}
}
