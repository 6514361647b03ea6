package provision

import (
	"testing"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// s3erase-2: another directory has published the closing epoch, and has failed before the revocation of the site's name and servers.
func TestChangeResumedAfterItsClosingEpochNeedsAChoiceForTheRemovedSite(t *testing.T) {
	knownbug.ExpectFailure(t, "s3erase-2", "expected a refusal or a revocation", func(t *testing.T) {
		f := newFixture(t)
		f.publishReplacement("clinic")
		current := f.store.Map()
		closing, err := cluster.SignMap(current.NewSuccessor(current.Servers, nil), f.authority.Key())
		f.check(err)
		f.check(f.store.PublishMap(closing))

		removal, err := f.PlanSiteRemoval(closing.Servers, nil)
		f.check(err)
		if removal.CheckChoices() == nil && len(removal.ListSitesThatLoseClients()) == 0 {
			t.Errorf("the removal is %+v, expected a refusal or a revocation", removal)
		}
	})
}
