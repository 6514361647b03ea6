package simulation

import (
	"strconv"
	"testing"

	"pickett.example/maskstore/internal/testutil/knownbug"
)

// A change of the protocol gives these seeds other schedules, so a pass then shows no fix.
func TestSeedsOfACampaignMakeProgress(t *testing.T) {
	for _, seed := range []uint64{890070467, 890099175} {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			knownbug.ExpectFailure(t, "listed-19", string(ViolationNoProgress), func(t *testing.T) {
				if violation := Run(seed, Options{}).Violation; violation != nil {
					t.Errorf("seed %d: %v", seed, violation)
				}
			})
		})
	}
}
