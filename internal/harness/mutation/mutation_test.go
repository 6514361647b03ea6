package mutation

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

const moduleDirectory = "../../.."

func TestEveryMutationMatchesTheSource(t *testing.T) {
	for _, m := range List() {
		if _, err := m.writeOverlay(moduleDirectory, t.TempDir()); err != nil {
			t.Errorf("%s: %v", m.Name, err)
		}
		if m.Test != "" && !definesTest(t, cmp.Or(m.TestPackage, "internal/harness/simulation"), m.Test) {
			t.Errorf("%s names %s, which its package does not define", m.Name, m.Test)
		}
	}
}

func definesTest(t *testing.T, packagePath, testName string) bool {
	paths, err := filepath.Glob(filepath.Join(moduleDirectory, packagePath, "*_test.go"))
	if err != nil {
		t.Fatal(err)
	}
	return slices.ContainsFunc(paths, func(path string) bool {
		source, err := os.ReadFile(path)
		return err == nil && bytes.Contains(source, []byte("\nfunc "+testName+"("))
	})
}

func TestMutationThatMatchesNothingIsAnError(t *testing.T) {
	m := Mutation{Name: "outdated", File: "go.mod", Old: "no such text"}
	if violation, err := m.Check(t.Context(), Options{ModuleDirectory: moduleDirectory}); err == nil {
		t.Errorf("Check returned %v, expected an error", violation)
	}
}
