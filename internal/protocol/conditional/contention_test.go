package conditional

import (
	"math/rand/v2"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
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

// timedEnvironment adds up the durations that its caller sleeps.
type timedEnvironment struct {
	overloadedEnvironment
	sleptDuration time.Duration
}

func (e *timedEnvironment) Sleep(duration time.Duration) error {
	e.sleptDuration += duration
	return nil
}

func TestLongBackoffEndsSoonAfterTheCompetitorHasWon(t *testing.T) {
	record, base := wire.RecordID{1}, wire.Version{Counter: 1}
	slot := GetSuccessor(base)
	env := &timedEnvironment{overloadedEnvironment: overloadedEnvironment{
		registers: map[wire.RecordID]register.ReadResult{record: {Version: slot}}, refusedStep: -1,
	}}
	p := &proposal{env: env, record: record, base: base, slot: slot}
	if result, err := p.watchRecord(time.Minute); err != nil || result != outcomeLost || env.sleptDuration > 6*time.Second {
		t.Errorf("watchRecord returned %v, %v after %v, expected outcomeLost within 6s", result, err, env.sleptDuration)
	}
}
