package fhirimport

import (
	"errors"
	"maps"
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/records"
)

func (c *testCluster) useWorkstation(site string) {
	c.Connection.Identity = pki.Identity{ID: "ward", Site: site, Role: pki.RoleClient}
}

// checkRefusedRevisions expects that the caller can neither undo nor unbind anything of the source north.
func (c *testCluster) checkRefusedRevisions() {
	c.t.Helper()
	_, undoErr := c.Undo(c.t.Context(), "north-1", "", ImportOptions{})
	_, unbindErr := c.Unbind(c.t.Context(), "north", []string{"0"}, "", ImportOptions{})
	if !errors.Is(undoErr, ErrOtherSite) || !errors.Is(unbindErr, ErrOtherSite) {
		c.t.Fatalf("undo returned %v and unbind returned %v, expected %v", undoErr, unbindErr, ErrOtherSite)
	}
}

func TestOnlyItsSiteAndTheAdministratorChangeASource(t *testing.T) {
	c := newMemoryCluster(t)
	c.useWorkstation("site-a")
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	before := maps.Clone(c.Memory.Records)
	for _, site := range []string{"site-b", ""} {
		c.useWorkstation(site)
		c.checkError(c.newImport("north", formatAllergy("a", 0, "soy")), ErrOtherSite)
		c.checkRefusedRevisions()
	}
	// A write of the source's state would stop an import that its own site is running.
	if !maps.EqualFunc(before, c.Memory.Records, func(a, b records.Record) bool { return a.Version == b.Version }) {
		t.Error("a refused command has written a record")
	}

	c.Connection.Identity = pki.Identity{ID: "admin", Site: "site-b", Role: pki.RoleAdmin}
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "soy")))
	c.useWorkstation("site-a")
	_, err := c.Undo(t.Context(), "north-2", "", ImportOptions{})
	requireNoError(t, err)
	c.CheckLists("latex")
}

func TestOnlyAnExportGivesASourceItsSite(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex"))) // without a site, as in release 0.4.0
	c.useWorkstation("site-a")
	c.checkRefusedRevisions()
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "soy")))
	c.useWorkstation("site-b")
	c.checkError(c.newImport("north", formatAllergy("a", 0, "egg")), ErrOtherSite)
	c.CheckLists("soy")
}
