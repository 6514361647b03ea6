package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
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
				requireTruncatedBatchFails(t, example.arguments, url)
				requireOutagePagesFail(t, example.arguments, url)
			}
		})
	}
}

// requireForeignResponsesFail runs an example against a proxy that accepts its writes, and answers its GET itself.
func requireForeignResponsesFail(t *testing.T, arguments []string, gatewayURL string) {
	for _, status := range []int{http.StatusOK, http.StatusFound, http.StatusNotFound} {
		output, err := runExampleBehindProxy(t, arguments, gatewayURL, func(response http.ResponseWriter, request *http.Request) {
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
		})
		if err == nil || status == http.StatusNotFound && !strings.Contains(string(output), "no_route") {
			t.Errorf("after the proxy's status %d the example returned %v, expected that failure:\n%s", status, err, output)
		}
	}
}

func newForwarder(gatewayURL string) *httputil.ReverseProxy {
	return &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host, _ = strings.Cut(gatewayURL, "://")
	}}
}

// requireTruncatedBatchFails runs an example against a proxy that takes a gateway's crash for the end of a batch, as with HTTP/1.0.
func requireTruncatedBatchFails(t *testing.T, arguments []string, gatewayURL string) {
	var hasTruncated atomic.Bool
	output, err := runExampleBehindProxy(t, arguments, gatewayURL, func(response http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost {
			newForwarder(gatewayURL).ServeHTTP(response, request)
			return
		}
		hasTruncated.Store(true)
		_, _ = io.WriteString(response, `{"records":[{"key":"a","status":404}`+"\n")
	})
	if hasTruncated.Load() != (err != nil) {
		t.Errorf("the example returned %v, expected a failure exactly if it got a truncated batch:\n%s", err, output)
	}
}

// requireOutagePagesFail runs an example against proxies that answer one method with a page of status 200, and forward the others.
func requireOutagePagesFail(t *testing.T, arguments []string, gatewayURL string) {
	forwarder := newForwarder(gatewayURL)
	// The last run gets no page, and deletes the record.
	for _, method := range []string{http.MethodPut, http.MethodPatch, http.MethodPost, http.MethodDelete, http.MethodTrace} {
		var hasSentPage atomic.Bool
		output, err := runExampleBehindProxy(t, arguments, gatewayURL, func(response http.ResponseWriter, request *http.Request) {
			if request.Method != method {
				forwarder.ServeHTTP(response, request)
				return
			}
			hasSentPage.Store(true)
			_, _ = io.WriteString(response, "<p>Maintenance</p>")
		})
		if hasSentPage.Load() != (err != nil) {
			t.Errorf("the example returned %v, expected a failure exactly if it got a page for %s:\n%s", err, method, output)
		}
	}
}

func runExampleBehindProxy(t *testing.T, arguments []string, gatewayURL string, handler http.HandlerFunc) (output []byte, err error) {
	proxy := httptest.NewServer(handler)
	defer proxy.Close()
	changed := slices.Clone(arguments)
	changed[slices.Index(changed, gatewayURL)] = proxy.URL
	return exec.CommandContext(t.Context(), changed[0], changed[1:]...).CombinedOutput()
}
