package envelope

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
)

// s2ops-13: the host that adds the second key has a clock that is two hours behind the other's.
func TestNoClockMakesAStolenKeyNewerThanItsReplacement(t *testing.T) {
	knownbug.ExpectFailure(t, "s2ops-13", "the newest key is the stolen one", func(t *testing.T) {
		const skew = 2 * time.Hour
		forkedAt := time.Unix(1_800_000_000, 0)
		shared := ValueKey{ID: KeyID{1}, CreatedAt: forkedAt.Add(-24 * time.Hour)}
		stolen := ValueKey{ID: KeyID{2}, CreatedAt: forkedAt}
		replacement := ValueKey{ID: KeyID{3}, CreatedAt: forkedAt.Add(time.Hour - skew)}
		merged := &Secrets{ValueKeys: []ValueKey{shared, stolen}}
		if err := merged.mergeValueKeys(&Secrets{ValueKeys: []ValueKey{shared, replacement}}); err != nil {
			t.Fatal(err)
		}
		if ids := merged.ListValueKeyIDs(); ids[len(ids)-1] == stolen.ID {
			t.Errorf("the newest key is the stolen one, expected another: %v", ids)
		}
	})
}
