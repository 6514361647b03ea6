package provision

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/knownbug"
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

// The directory has not begun the change, or was restored during it. A refusal would be correct too.
func TestResumedChangeRevokesTheSiteThatItHasDropped(t *testing.T) {
	knownbug.ExpectFailure(t, "resumed-removal", "expected that the dropped site loses its clients", func(t *testing.T) {
		f := newFixture(t)
		f.publishReplacement("clinic")
		if removal, err := f.PlanSiteRemoval(f.Map().Servers, nil); err == nil && len(removal.ListSitesThatLoseClients()) == 0 {
			t.Errorf("the removal is %+v, expected that the dropped site loses its clients", removal)
		}
	})
}
