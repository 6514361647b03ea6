package admission

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// countRestrainedQueries submits 1,000 Queries a second of dominant, and one Read of each of others in each otherInterval.
func (f *fixture) countRestrainedQueries(duration time.Duration, dominant source, otherInterval time.Duration, others ...source) (count int) {
	for endsAt := f.now + duration; f.now < endsAt; f.now += time.Millisecond {
		if index := int(f.now % otherInterval / time.Millisecond); index < len(others) {
			f.submitRequest(others[index], wire.KindRead)
		}
		if decision, _ := f.submitRequest(dominant, wire.KindQuery); decision != (Decision{}) {
			count++
		}
	}
	return count
}

func TestDelayOnOtherClientsLinksRestrainsNoFlow(t *testing.T) {
	slow, alsoSlow := source{client: 2, queueingDelay: congested}, source{client: 3, queueingDelay: congested}
	for name, test := range map[string]struct {
		dominant source
		others   []source
	}{
		"one slow client":            {source{client: 1, queueingDelay: uncongested}, []source{slow}},
		"two slow clients":           {source{client: 1, queueingDelay: uncongested}, []source{slow, alsoSlow}},
		"hot record":                 {source{record: 1, queueingDelay: uncongested}, []source{slow, alsoSlow}},
		"hot record without reports": {source{record: 1}, []source{slow}},
	} {
		if count := newFixture().countRestrainedQueries(5*time.Second, test.dominant, 50*time.Millisecond, test.others...); count > 0 {
			t.Errorf("%s: %d Queries were refused or delayed, expected 0", name, count)
		}
	}
}

func TestLimitEndsSoonAlthoughReportsAreRare(t *testing.T) {
	f := newFixture()
	f.runTraffic(source{record: 1, queueingDelay: congested}, source{queueingDelay: congested})
	dominant, other := source{record: 1}, source{queueingDelay: uncongested}
	f.countRestrainedQueries(3*time.Second, dominant, 500*time.Millisecond, other)
	if count := f.countRestrainedQueries(5*time.Second, dominant, 500*time.Millisecond, other); count > 0 {
		t.Errorf("%d Queries were refused or delayed over 3 s after the congestion, expected 0", count)
	}
}

// After a change to a longer route, all clients of a server report a delay that no limit shortens.
func TestLimitThatDoesNotShortenTheDelayEnds(t *testing.T) {
	f := newFixture()
	countRefusals := func(duration, queueingDelay time.Duration) uint64 {
		previousCount := f.Stats().RefusedCount
		f.countRestrainedQueries(duration, source{client: 1, queueingDelay: queueingDelay}, 20*time.Millisecond, source{queueingDelay: queueingDelay})
		return f.Stats().RefusedCount - previousCount
	}
	countRefusals(7*time.Second, congested)
	if count := countRefusals(10*time.Second, congested); count > 0 {
		t.Errorf("%d requests were refused over 7 s after the route changed, expected 0", count)
	}
	if countRefusals(2*time.Second, 2*congested) == 0 {
		t.Error("no request was refused for a queue on the longer route")
	}
	countRefusals(2*time.Second, uncongested)
	if countRefusals(2*time.Second, congested) == 0 {
		t.Error("no request was refused for a queue on the restored route")
	}
}

func TestReportsOfAPastCongestionStartNoLimit(t *testing.T) {
	f := newFixture()
	f.runTraffic(source{record: 1, queueingDelay: congested}, source{queueingDelay: congested})
	f.runTraffic(source{record: 1})
	if count := f.countRestrainedQueries(5*time.Second, source{record: 1}, 500*time.Millisecond, source{queueingDelay: uncongested}); count > 0 {
		t.Errorf("%d Queries were refused or delayed, expected 0", count)
	}
}

func TestDelayOfOneSiteRestrainsNoBusyClientOfAnother(t *testing.T) {
	f, restrainedCount := newFixture(), 0
	for step := range 4000 {
		if f.now += time.Millisecond; step%50 == 0 {
			f.submitRequest(source{client: 2, queueingDelay: congested}, wire.KindRead)
		}
		f.submitRequest(source{client: 1, queueingDelay: congested}, wire.KindQuery)
		if decision, _ := f.submitRequest(source{client: 3, queueingDelay: uncongested}, wire.KindQuery); decision != (Decision{}) {
			restrainedCount++
		}
	}
	if restrainedCount > 0 {
		t.Errorf("%d Queries of the undelayed client were restrained, expected 0", restrainedCount)
	}
}
