package bulk

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clustertest"
	"pickett.example/maskstore/internal/config"
)

func TestCommands(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 1), startCluster(t, 1)
	directory := t.TempDir()
	writeFile := func(name, content string) {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	readFile := func(name string) string {
		content, err := os.ReadFile(filepath.Join(directory, name))
		requireNoError(t, err)
		return string(content)
	}
	checkCommand := func(configPath, commandLine string, expectedExitCode int, expectedText string) {
		t.Helper()
		command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t, "maskstore"), strings.Fields(commandLine)...)
		command.Dir, command.Env = directory, append(os.Environ(), "MASKSTORE_CONFIG="+configPath)
		output, err := command.CombinedOutput()
		if command.ProcessState.ExitCode() != expectedExitCode || !strings.Contains(string(output), expectedText) {
			t.Fatalf("%s: %v\n%s\nexpected exit code %d and %q", commandLine, err, output, expectedExitCode, expectedText)
		}
	}
	client, admin, targetClient := source.processes.ClientConfigPath(), source.processes.AdminConfigPath(), target.processes.ClientConfigPath()

	const allergy = `{"resourceType":"AllergyIntolerance","patient":{"reference":"Patient/0"},"code":{"text":"peanut"}}`
	writeFile("valid.ndjson", allergy)
	writeFile("invalid.ndjson", allergy+"\n{")
	checkCommand("", "import --dry-run valid.ndjson", 0, "1 resources in 1 records")
	checkCommand(client, "import valid.ndjson invalid.ndjson", 1, "invalid.ndjson:2: invalid JSON")
	checkCommand(client, "import --rate -1 valid.ndjson", 2, "--rate is -1")
	source.checkValue(0, "")
	checkCommand(client, "import valid.ndjson", 0, "stored 1, skipped 0")
	source.editValue(0, "edit")
	checkCommand(client, "import --json --conflicts conflicts valid.ndjson", 0, `"skippedEdited": 1`)
	if conflicts, expected := readFile("conflicts"), `{"key":"Patient/0/AllergyIntolerance","reason":"edited"}`+"\n"; conflicts != expected {
		t.Errorf("conflicts = %q, expected %q", conflicts, expected)
	}

	checkCommand(admin, "export backup", 0, "exported 1 records")
	content := readFile("backup")
	checkCommand(admin, "export backup", 2, "--force")
	checkCommand(client, "export --force backup", 1, "admin.toml")
	if temporary, _ := filepath.Glob(filepath.Join(directory, ".backup*")); len(temporary) > 0 || readFile("backup") != content {
		t.Errorf("a failed export changed the backup or left the files %q", temporary)
	}

	adminConfig, err := config.LoadClient(admin)
	requireNoError(t, err)
	requireNoError(t, os.Symlink(adminConfig.SecretsFile, filepath.Join(directory, "secrets")))
	writeFile("truncated", content[:len(content)-1])
	checkCommand("", "restore --verify --secrets secrets backup", 0, "verified 1 records")
	checkCommand(targetClient, "restore backup", 1, "--secrets")
	checkCommand(targetClient, "restore --secrets secrets truncated", 1, "truncated or damaged")
	target.checkValue(0, "")
	checkCommand(targetClient, "restore --secrets secrets backup", 0, "stored 1, skipped 0")
	target.checkValue(0, "edit")
}
