package status

import (
	"fmt"
	"strings"
	"testing"
)

// formatText returns the report's text with single spaces.
func formatText(t *testing.T, report *Report) string {
	t.Helper()
	var text strings.Builder
	if err := report.WriteText(&text); err != nil {
		t.Fatal(err)
	}
	return strings.Join(strings.Fields(text.String()), " ")
}

func TestTextOfALargeClusterNamesOnlyTheFailedSites(t *testing.T) {
	report := newTestReport(t, nil)
	report.Servers = nil
	for index := range 480 {
		server := Server{ID: fmt.Sprint("s", index), Site: fmt.Sprint("site-", index/2), State: StateActive, RecordCount: 1, Release: "old"}
		if index < 20 {
			server.Release = "new"
		}
		report.Servers = append(report.Servers, server)
	}
	report.Servers[100] = Server{ID: "s100", Site: "site-50", State: StateUnreachable, Detail: "refused"}
	report.Sites = summarizeSites(report.Servers)
	expected := "SITE ACTIVE RECOVERING UNREACHABLE RECORDS RELEASE site-50 1 0 1 1 old (10 sites) 20 0 0 20 new (229 sites) 458 0 0 458 old " +
		"SERVER SITE RELEASE RECORDS STATE s100 site-50 - - unreachable: refused Cluster"
	if text := formatText(t, report); !strings.HasPrefix(text, expected) {
		t.Errorf("the text is %q, expected the prefix %q", text, expected)
	}
}

func TestSelectedSiteDecidesTheResultAlone(t *testing.T) {
	report := newTestReport(t, []int{0})
	if err := report.SelectSite("SITE 1"); err != nil || report.Err() != nil {
		t.Errorf("an active site gives the errors %v and %v, expected none", err, report.Err())
	}
	if text := formatText(t, report); !strings.Contains(text, "STATE s2 Site 1 0 active s3 Site 1 0 active Cluster") {
		t.Errorf("the text is %q, expected only the servers of Site 1", text)
	}
	if err := report.SelectSite("Site 0"); err != nil || report.Err() == nil {
		t.Errorf("a site with an unreachable server gives the errors %v and %v, expected only the second", err, report.Err())
	}
	if report.SelectSite("Site 12") == nil {
		t.Error("an unknown site gives no error")
	}
}
