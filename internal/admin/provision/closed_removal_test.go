package provision

import (
	"testing"

	"pickett.example/maskstore/internal/cluster"
)

// s3erase-2: another directory has published the closing epoch, and has failed before the revocation of the site's name and servers.
func TestChangeResumedAfterItsClosingEpochNeedsAChoiceForTheRemovedSite(t *testing.T) {
	f := newFixture(t)
	site := f.publishReplacement("clinic")[0].Site
	spec := f.store.Map().NewSuccessor(f.store.Map().Servers, nil)
	spec.SitesToRevoke = []string{site}
	closing, err := cluster.SignMap(spec, f.authority.Key())
	f.check(err)
	f.check(f.store.PublishMap(closing))

	checkChoices := func(keptSites ...string) error {
		removal, err := f.PlanSiteRemoval(closing.Servers, keptSites)
		f.check(err)
		if err = removal.CheckChoices(); (err != nil) != (len(removal.ListUnfinishedSites()) == 1) {
			t.Errorf("the removal is %+v, expected that exactly an undecided site stays in the next closing map", removal)
		}
		return err
	}
	f.expectError(checkChoices(), site)
	f.check(checkChoices(site))
	_, err = f.revokeLocally(Selection{Sites: []string{site}})
	f.check(err)
	f.check(checkChoices())
}
