package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func TestScopedTokenWorksUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	const medications, allergies = "Patient/7/MedicationRequest", "Patient/7/AllergyIntolerance"
	cluster := clustertest.Start(t, devcluster.Options{})
	client := commandLine{t, cluster.ClientConfigPath()}
	client.putValue(medications, "aspirin")
	client.putValue(allergies, "penicillin")

	operator := commandLine{t, filepath.Join(cluster.Directory, "gateway.toml")}
	requireSubstrings(t, operator.requireExit(2, "token", "add", "pharmacy", "--allow", "read:Patient/7*").stderr, "whole segment")
	added := operator.requireExit(0, "token", "add", "pharmacy", "--allow", "read:Patient/*/MedicationRequest", "--expires", "90d")
	getStatus := func(method, key string) int {
		status, _ := sendRequest(t, method, cluster.GatewayURL()+"/v1/records/"+key, strings.TrimSpace(added.stdout), "")
		return status
	}
	waitUntil(t, "the gateway accepts the token", func() bool { return getStatus(http.MethodGet, medications) == http.StatusOK })
	for _, request := range [][2]string{{http.MethodGet, allergies}, {http.MethodDelete, allergies}, {http.MethodDelete, medications}} {
		if status := getStatus(request[0], request[1]); status != http.StatusForbidden {
			t.Errorf("%s got status %d, expected 403", request, status)
		}
	}
	requireGatewayStatus(t, cluster, http.StatusOK, http.MethodGet, allergies, "")
	requireSubstrings(t, operator.requireExit(0, "token", "list").stdout, "default", "write:**", "pharmacy", "read:Patient/*/Med")
	requireSubstrings(t, operator.requireExit(0, "token", "list", "--json").stdout, `"name": "pharmacy"`, `"expires": "`)

	operator.requireExit(0, "token", "revoke", "pharmacy")
	waitUntil(t, "the gateway refuses the token", func() bool { return getStatus(http.MethodGet, medications) == http.StatusUnauthorized })
	operator.requireExit(1, "token", "revoke", "pharmacy")
}
