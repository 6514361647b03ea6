package runner

import (
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/harness/byzantine"
)

// The same b servers switch through the behaviors in one run.
func TestLiesAboutBallotsAreMasked(t *testing.T) {
	t.Parallel()
	const stepMilliseconds = 700
	behaviors := append([]byzantine.Behavior{byzantine.Forge, byzantine.Equivocate}, byzantine.BallotBehaviors...)
	overrides := []string{fmt.Sprintf("duration=%dms", stepMilliseconds*len(behaviors)), "keys=10"}
	for index, behavior := range behaviors {
		const format = `faults.%d={kind="lie", behavior=%q, servers=[0, 1], at="%dms"}`
		overrides = append(overrides, fmt.Sprintf(format, index, behavior, index*stepMilliseconds))
	}
	r := runScenario(t, "edits-two-lying", overrides...)
	requirePass(t, r)
	if len(r.Faults) != len(behaviors) {
		t.Fatalf("%d faults were applied, expected %d", len(r.Faults), len(behaviors))
	}
}
