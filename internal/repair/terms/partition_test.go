package terms

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

func TestMemberThatAlwaysClaimsTheNextTermCausesOneAdvanceASecond(t *testing.T) {
	const seconds = 10
	p := partition{members: make([]member, defaultThresholds.GroupSize), joining: remote.NoMember, nextTerm: wire.FirstTerm}
	for now := time.Duration(0); now < seconds*time.Second; now += 10 * time.Millisecond {
		for index := range p.members {
			p.members[index] = member{partition: &p, reportedBy: 1, report: wire.TermReport{State: wire.TermFloored, Term: p.nextTerm}}
		}
		p.members[0].report.Term++
		p.updatePlan(rules{defaultThresholds, wire.FirstTerm}, now, 0)
	}
	if advanceCount := p.nextTerm - wire.FirstTerm; advanceCount != seconds {
		t.Errorf("%d advances in %d s, expected one a second", advanceCount, seconds)
	}
}
