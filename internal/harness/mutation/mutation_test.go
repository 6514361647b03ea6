package mutation

import "testing"

const moduleDirectory = "../../.."

func TestEveryMutationMatchesTheSource(t *testing.T) {
	for _, m := range List() {
		if _, err := m.writeOverlay(moduleDirectory, t.TempDir()); err != nil {
			t.Errorf("%s: %v", m.Name, err)
		}
		if m.NeedsSchedule && m.Test == "" {
			t.Errorf("%s needs a schedule, but names no test", m.Name)
		}
	}
}

func TestMutationThatMatchesNothingIsAnError(t *testing.T) {
	m := Mutation{Name: "outdated", File: "go.mod", Old: "no such text"}
	if violation, err := m.Check(t.Context(), Options{ModuleDirectory: moduleDirectory}); err == nil {
		t.Errorf("Check returned %v, expected an error", violation)
	}
}
