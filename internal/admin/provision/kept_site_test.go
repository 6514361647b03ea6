package provision

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/cluster"
)

// s2access-1
func TestRefusedUndoKeepsTheChoiceToKeepClients(t *testing.T) {
	f := newFixture(t)
	former := f.publishReplacement("clinic")
	target := f.Map().Servers
	saveRemoval := func(servers []cluster.Server, keptSites ...string) SiteRemoval {
		removal, err := f.PlanSiteRemoval(servers, keptSites)
		f.check(err)
		f.check(f.SaveSiteRemoval(removal))
		return removal
	}
	dropped := slices.DeleteFunc(slices.Clone(former), func(server cluster.Server) bool { return slices.Contains(target, server) })
	saveRemoval(target, dropped[0].Site)
	saveRemoval(former) // This undo signs no map.
	// A quarantine starts from the servers of the current map.
	if sites := saveRemoval(target).ListSitesThatLoseClients(); len(sites) > 0 {
		t.Errorf("the sites %q lose their clients, expected none", sites)
	}
}

// resumed-removal: the directory has not begun the change, or was restored during it.
func TestResumedChangeNeedsAChoiceForTheSiteThatItHasDropped(t *testing.T) {
	f := newFixture(t)
	former := f.publishReplacement("clinic")
	target := f.Map().Servers
	removal, err := f.PlanSiteRemoval(target, nil)
	f.check(err)
	if removal.CheckChoices() == nil || len(removal.ListSitesThatLoseClients()) > 0 {
		t.Fatalf("the removal is %+v, expected a refusal and no revocation", removal)
	}
	for name, plan := range map[string]func() (SiteRemoval, error){
		"--keep-clients": func() (SiteRemoval, error) { return f.PlanSiteRemoval(target, []string{removal[0].Site}) },
		"an undo":        func() (SiteRemoval, error) { return f.PlanSiteRemoval(former, nil) },
	} {
		chosen, err := plan()
		f.check(err)
		if err := chosen.CheckChoices(); err != nil {
			t.Errorf("%s gets the error %q, expected none", name, err)
		}
	}
}
