package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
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
			if slices.Contains(example.arguments, url) {
				requireForeignResponsesFail(t, example.arguments, url)
			}
		})
	}
}

// requireForeignResponsesFail runs an example against a proxy that accepts its writes, and answers its GET itself.
func requireForeignResponsesFail(t *testing.T, arguments []string, gatewayURL string) {
	for _, status := range []int{http.StatusOK, http.StatusFound, http.StatusNotFound} {
		proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			response.Header().Set("ETag", `"1"`)
			switch {
			case request.URL.Path == "/outage":
				t.Error("the example followed a redirect")
			case request.Method == http.MethodGet:
				response.Header().Set("Location", "/outage")
				response.Header().Set("Content-Type", "application/problem+json")
				response.WriteHeader(status)
				_, _ = io.WriteString(response, `{"code":"no_route"}`)
			case request.Method == http.MethodPost:
				_, _ = io.WriteString(response, `{"records":[]}`)
			default:
				response.WriteHeader(http.StatusNoContent)
			}
		}))
		changed := slices.Clone(arguments)
		changed[slices.Index(changed, gatewayURL)] = proxy.URL
		output, err := exec.CommandContext(t.Context(), changed[0], changed[1:]...).CombinedOutput()
		proxy.Close()
		if err == nil || status == http.StatusNotFound && !strings.Contains(string(output), "no_route") {
			t.Errorf("after the proxy's status %d the example returned %v, expected that failure:\n%s", status, err, output)
		}
	}
}
