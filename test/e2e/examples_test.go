package e2e

import (
	"os/exec"
	"testing"

	"pickett.example/maskstore/internal/devcluster"
)

func checkExamples(t *testing.T, _ commandLine, cluster *devcluster.Cluster) {
	url, tokenPath := cluster.GatewayURL(), cluster.GatewayTokenPath()
	for _, example := range []struct {
		program, expectedLastLine string
		arguments                 []string
	}{
		{"curl", "after delete: 404", []string{"sh", "../../examples/curl/records.sh", url, tokenPath}},
		{"python3", "after delete: None", []string{"python3", "../../examples/python/records.py", url, tokenPath}},
		{"javac", "after delete: Optional.empty", []string{"java", "../../examples/java/Records.java", url, tokenPath}},
		{"go", "after delete: not found", []string{"go", "run", "../../examples/go", cluster.ClientConfigPath()}},
	} {
		t.Run(example.arguments[0], func(t *testing.T) {
			if _, err := exec.LookPath(example.program); err != nil {
				t.Skipf("%s is not installed", example.program)
			}
			output, err := exec.CommandContext(t.Context(), example.arguments[0], example.arguments[1:]...).CombinedOutput()
			if err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
			requireSubstrings(t, string(output), "penicillin", example.expectedLastLine)
		})
	}
}
