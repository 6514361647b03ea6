package conditional

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestOnlyRepeatedSlowBallotsAllowALongBackoff(t *testing.T) {
	const ballotDuration, waitCount = 30 * time.Second, 5
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		if backoff := getBallotBackoff(ballotDuration, ballotDuration, waitCount, 1, random.Uint64()); backoff > 12*time.Second {
			t.Fatalf("the backoff after one slow ballot is %v, expected at most 12s", backoff)
		}
		if backoff := getBallotBackoff(time.Millisecond, ballotDuration, waitCount, 4, random.Uint64()); backoff < ballotDuration {
			t.Fatalf("the backoff after four slow ballots is %v, expected at least %v", backoff, ballotDuration)
		}
	}
}
