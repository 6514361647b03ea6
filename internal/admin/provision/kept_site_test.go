package provision

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/knownbug"
)

func TestRefusedUndoKeepsTheChoiceToKeepClients(t *testing.T) {
	knownbug.ExpectFailure(t, "s2access-1", `lose their clients, expected none`, func(t *testing.T) {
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
	})
}
