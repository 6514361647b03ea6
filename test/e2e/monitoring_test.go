package e2e

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/devcluster"
)

const (
	alertRulesPath = "../../packaging/prometheus/alerts.yml"
	// forgeryMetric has a series only while there is a suspect; TestByzantineServers checks it.
	forgeryMetric = "maskstore_repair_forged_replies_total"
)

var (
	selectorPattern = regexp.MustCompile(`(maskstore_[a-z_]+)(?:\{([a-z_]+)(?:=|=~|!=)"([a-z_|]+)"\})?`)
	alertPattern    = regexp.MustCompile(`alert: (\w+)`)
)

// scrapeMetrics returns the metrics of one daemon of each kind.
func scrapeMetrics(t *testing.T, cluster *devcluster.Cluster) string {
	t.Helper()
	var metrics strings.Builder
	for _, process := range []*devcluster.Process{cluster.Servers[len(cluster.Servers)-1], cluster.RepairAgents[0], cluster.Gateway} {
		for _, path := range []string{"/livez", "/readyz", "/metrics"} {
			status, body := sendRequest(t, http.MethodGet, "http://"+process.MonitorAddress+path, "", "")
			if status != http.StatusOK {
				t.Fatalf("%s of %s: status %d, expected 200: %s", path, process.ID, status, body)
			}
			metrics.WriteString(body)
		}
	}
	return metrics.String()
}

// checkAlertRules requires a series for every metric and label value in the rules and in the manual.
func checkAlertRules(t *testing.T, _ commandLine, cluster *devcluster.Cluster) {
	metrics := scrapeMetrics(t, cluster)
	rules, err := os.ReadFile(alertRulesPath)
	requireNoError(t, err)
	manual, err := os.ReadFile("../../docs/monitoring.md")
	requireNoError(t, err)
	selectors := selectorPattern.FindAllStringSubmatch(string(rules)+string(manual), -1)
	if len(selectors) == 0 {
		t.Fatal("found no metric name")
	}
	for _, selector := range selectors {
		name, label := selector[1], selector[2]
		for value := range strings.SplitSeq(selector[3], "|") {
			pattern := `(?m)^` + name + `(_bucket)?[{ ]`
			if label != "" {
				pattern += `.*\b` + label + `="` + value + `"`
			}
			if name != forgeryMetric && !regexp.MustCompile(pattern).MatchString(metrics) {
				t.Errorf("no daemon exports a series for %s (value %q)", selector[0], value)
			}
		}
	}
	for _, alert := range alertPattern.FindAllStringSubmatch(string(rules), -1) {
		if !strings.Contains(string(manual), alert[1]) {
			t.Errorf("the manual does not describe the alert %s", alert[1])
		}
	}
}
