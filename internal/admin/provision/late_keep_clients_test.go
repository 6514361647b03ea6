package provision_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"
)

// s4gate-5
func TestPlanThatKeepsRevokedClientsSaysSo(t *testing.T) {
	c := startWithSpareSites(t)
	c.createWorkstation("ward")
	servers, issuer := c.Map().Servers, c.openIssuerIn(c.Directory)
	removal, err := issuer.PlanSiteRemoval(servers[1:], nil)
	c.check(err)
	kept, err := issuer.PlanSiteRemoval(servers[1:], []string{servers[0].Site})
	c.check(errors.Join(err, kept.CheckKeptClients()))
	// These two steps are those of a command that was killed before its closing epoch.
	c.check(issuer.SaveSiteRemoval(removal))
	_, err = issuer.RevokeRemovedClients(t.Context(), removal, time.Minute)
	c.check(err)

	removal, err = issuer.PlanSiteRemoval(servers[1:], []string{servers[0].Site})
	var output bytes.Buffer
	removal.WriteText(&output)
	if err == nil && bytes.Contains(output.Bytes(), []byte("is not revoked")) {
		t.Errorf("the plan is %q, expected a refusal or a warning", &output)
	}
	if err := removal.CheckKeptClients(); err == nil || !strings.Contains(err.Error(), "knows ward") {
		t.Errorf("CheckKeptClients returned %v, expected an error that names ward", err)
	}
}
