package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// writeScenario writes a file with a byte order mark and CRLF line ends.
func writeScenario(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "small.toml")
	if err := os.WriteFile(path, []byte("\ufeffduration = \"3s\"\r\n[[workloads]]\r\nclients = 2\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestEveryScenarioFileLoads(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.toml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found scenario files %v, error %v", paths, err)
	}
	for _, path := range paths {
		if _, err := Load(path, nil); err != nil {
			t.Error(err)
		}
	}
}

func TestLoadAppliesOverrides(t *testing.T) {
	loaded, err := Load(writeScenario(t), []string{"warmup=1s", "workloads.0.rate=500", "cluster.faults=3", `faults.0={kind="kill",servers=[1]}`})
	if err != nil {
		t.Fatal(err)
	}
	if loaded.Name != "small" || loaded.GetEnd() != 4*time.Second || loaded.Workloads[0].Rate != 500 ||
		loaded.CountClients() != 2 || *loaded.Cluster.Faults != 3 || loaded.Faults[0].Servers[0] != 1 {
		t.Fatalf("scenario is %+v", loaded)
	}
}

func TestInvalidSettingIsNamed(t *testing.T) {
	for override, expected := range map[string]string{
		"duration":                      "expected path=value",
		"durations=1s":                  `unknown key "durations"`,
		"duration=soon":                 `"soon"`,
		"duration=-1s":                  "duration is -1s",
		"duration.unit=s":               "expected a table",
		"workloads.2.rate=5":            `array index is "2"`,
		"workloads.0.rate=-5":           "rate is -5",
		"workloads.0.outstanding=1":     "outstanding is 1",
		"workloads=[]":                  "number of workloads is 0",
		"values.bytes=5000000":          "values.bytes is 5000000",
		"network.min_round_trip=5ms":    "network.min_round_trip is 5ms",
		`faults=[{kind="flood"}]`:       `kind is "flood"`,
		`faults=[{kind="kill"}]`:        "has no target",
		`random_faults.kinds=["flood"]`: `kinds is "flood"`,
	} {
		if _, err := Load(writeScenario(t), []string{override}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %s is %v, expected it to contain %q", override, err, expected)
		}
	}
}

func TestBaseSuppliesOmittedSettings(t *testing.T) {
	path := filepath.Join(filepath.Dir(writeScenario(t)), "derived.toml")
	for base, isValid := range map[string]bool{"small.toml": true, "derived.toml": false, "missing.toml": false} {
		if err := os.WriteFile(path, []byte("base = '"+base+"'\nduration = '7s'\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		loaded, err := Load(path, nil)
		if (err == nil) != isValid || (isValid && (loaded.Name != "derived" || loaded.GetEnd() != 7*time.Second || loaded.CountClients() != 2)) {
			t.Errorf("with base %s the scenario is %+v and the error is %v", base, loaded, err)
		}
	}
}
