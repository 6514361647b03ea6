package fhirimport

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

func (c *testCluster) sendGatewayWrite(method, key, headerName, headerValue, body string) {
	c.t.Helper()
	token, err := c.Processes.ReadGatewayToken()
	requireNoError(c.t, err)
	url := c.Processes.GatewayURL() + "/v1/records/" + key
	request, err := http.NewRequestWithContext(c.t.Context(), method, url, strings.NewReader(body))
	requireNoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Idempotency-Key", method+" "+key)
	request.Header.Set(headerName, headerValue)
	response, err := http.DefaultClient.Do(request)
	requireNoError(c.t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		c.t.Fatalf("%s %s: status %d, expected 204", method, key, response.StatusCode)
	}
}

func TestWriteThatNamesNoVersionCountsAsBlind(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	lines := formatAllergies("penicillin")[:6]
	c.checkConflicts(c.newImport("north", lines...))
	const entries = `[{"resource":{"resourceType":"AllergyIntolerance","id":"x","code":"latex"}}]`
	const bundle, patchType = `{"resourceType":"Bundle","entry":` + entries + `}`, "application/json-patch+json"
	c.sendGatewayWrite(http.MethodPut, formatKey(0), "If-Match", "*", bundle)
	c.sendGatewayWrite(http.MethodPut, formatKey(1), "If-None-Match", c.getETag(0), bundle)
	c.sendGatewayWrite(http.MethodDelete, formatKey(2), "If-Match", "*", "")
	c.sendGatewayWrite(http.MethodPatch, formatKey(3), "Content-Type", patchType,
		`[{"op":"add","path":"/entry","value":`+entries+`}]`)
	// These two writers have seen the entry that they remove.
	c.sendGatewayWrite(http.MethodPut, formatKey(4), "If-Match", c.getETag(4), bundle)
	c.sendGatewayWrite(http.MethodPatch, formatKey(5), "Content-Type", patchType,
		`[{"op":"test","path":"/entry/0/resource/id","value":"5"},{"op":"remove","path":"/entry/0"}]`)
	c.checkConflicts(c.newImport("north", lines...).markComplete(), slices.Repeat([]merge.Reason{unknownHistory}, 4)...)
	c.resolveAll(merge.TakeSource)
	c.CheckLists("latex penicillin", "latex penicillin", "penicillin", "latex penicillin", "latex", "")
}

func (c *testCluster) getETag(patient int) string {
	record, err := c.Client.Get(c.t.Context(), formatKey(patient))
	requireNoError(c.t, err)
	return `"` + record.Version.String() + `"`
}
