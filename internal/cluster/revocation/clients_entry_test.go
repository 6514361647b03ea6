package revocation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
)

// 0.6 listed-15
func TestClientsEntrySparesServersAndLaterCertificates(t *testing.T) {
	cutoff := time.Unix(1_800_000_000, 0)
	entries := []string{NewClientsEntry("East/2", cutoff), NewClientsEntry("East/2", cutoff.Add(-time.Hour))}
	list, err := SignList(List{Version: 1, Serials: entries}, pki.GenerateKey())
	if err != nil {
		t.Fatal(err)
	}
	for identity, expected := range map[pki.Identity]bool{
		{Role: pki.RoleClient, Site: "east/2", PostdatedTo: cutoff}:                  true,
		{Role: pki.RoleRepair, Site: "East/2", PostdatedTo: cutoff}:                  true,
		{Role: pki.RoleAdmin, Site: "East/2", PostdatedTo: cutoff}:                   true,
		{Role: pki.RoleServer, Site: "East/2", PostdatedTo: cutoff}:                  false,
		{Role: pki.RoleClient, Site: "East/2", PostdatedTo: cutoff.Add(time.Second)}: false,
		{Role: pki.RoleClient, Site: "East", PostdatedTo: cutoff}:                    false,
		{Role: pki.RoleClient, PostdatedTo: cutoff}:                                  false,
	} {
		if actual := list.IsRevoked(identity); actual != expected {
			t.Errorf("IsRevoked(%+v) is %t, expected %t", identity, actual, expected)
		}
	}
	if actual := list.GetClientCutoff("East/2"); !actual.Equal(cutoff) {
		t.Errorf("the cutoff is %v, expected %v", actual, cutoff)
	}
}
