package engine

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/transport/rpc"
)

const planTime = time.Minute

var thresholds = must(quorum.NewThresholds(2, 9))

// planInput describes a busy client. Member 8 has a round trip of 10 ms, and each lower member 1 ms more.
type planInput struct {
	health [9]condition
	planRequest
}

func newPlanInput() *planInput {
	input := &planInput{planRequest: planRequest{load: loadBusy}}
	for member := range input.health {
		input.health[member].Health = rpc.Health{
			Connected: true, LastReplyAt: planTime, RoundTrip: time.Duration(18-member) * time.Millisecond, RoundTripDeviation: time.Millisecond,
		}
	}
	return input
}

func (input *planInput) choosePlan(p *planner) register.Plan {
	r := ranking{planBuffers: new(planBuffers), thresholds: thresholds}
	for _, c := range input.health {
		c.MinRoundTrip, c.BaseRoundTrip = c.RoundTrip, c.RoundTrip
		r.addMember(planTime, c)
	}
	plan, _ := p.choosePlan(&r, input.planRequest)
	return plan
}

func TestPlanFollowsMemberHealth(t *testing.T) {
	fastestFirst, fastestLast := []uint8{8, 7, 6, 5, 4, 3, 2, 1, 0}, []uint8{7, 6, 5, 4, 3, 2, 1, 0, 8}
	fastestSixth := []uint8{7, 6, 5, 4, 3, 8, 2, 1, 0}
	for _, test := range []struct {
		name                 string
		change               func(*planInput)
		order                []uint8
		askCount, valueCount int
		hedgeMilliseconds    int
		silent               []int
	}{
		{"busy", func(*planInput) {}, fastestFirst, 5, 1, 16, []int{0, 1, 2, 3}},
		{"idle", func(i *planInput) { i.load = loadIdle }, fastestFirst, 9, 3, 18, nil},
		{"farther than a second round", func(i *planInput) { i.load, i.health[0].RoundTrip = loadIdle, 34*time.Millisecond }, fastestFirst, 9, 3, 18, []int{0}},
		{"write", func(i *planInput) { i.needsWriteQuorum = true }, fastestFirst, 9, 1, 25, nil},
		{"probe", func(i *planInput) { i.isProbe = true }, fastestFirst, 9, 3, 18, nil},
		{"no recent reply from the fifth member", func(i *planInput) { i.health[4].LastReplyAt -= responsiveAge }, fastestFirst, 9, 3, 18, nil},
		{"no recent reply from the sixth member", func(i *planInput) { i.health[3].LastReplyAt -= responsiveAge }, fastestFirst, 5, 1, 16, []int{0, 1, 2, 3}},
		{"excluded", func(i *planInput) { i.health[8].excludedUntil = planTime + 1 }, fastestLast, 5, 1, 17, []int{0, 1, 2, 8}},
		{"no longer excluded", func(i *planInput) { i.health[8].excludedUntil = planTime }, fastestFirst, 5, 1, 16, []int{0, 1, 2, 3}},
		{"suspect", func(i *planInput) { i.health[8].missScore = 1 }, fastestSixth, 6, 1, 17, []int{0, 1, 2}},
		{"suspect of a saturated client", func(i *planInput) { i.health[8].missScore, i.load = 1, loadSaturated }, fastestSixth, 5, 1, 17, []int{0, 1, 2}},
		{"erratic", func(i *planInput) { i.health[8].RoundTripDeviation *= 10 }, fastestLast, 5, 1, 17, []int{0, 1, 2, 8}},
		{"silent", func(i *planInput) { i.health[8].WaitingSince = planTime - time.Second }, fastestLast, 5, 1, 17, []int{0, 1, 2, 8}},
		{"untried", func(i *planInput) { i.health[8].Connected, i.health[8].IsUntried, i.isProbe = false, true, true }, fastestLast, 9, 3, 19, []int{8}},
		{"disconnected", func(i *planInput) { i.health[8].Connected, i.isProbe = false, true }, fastestLast, 8, 3, 19, []int{8}},
	} {
		t.Run(test.name, func(t *testing.T) {
			input := newPlanInput()
			test.change(input)
			plan := input.choosePlan(new(planner))
			if silent := slices.Collect(plan.Silent.All); !slices.Equal(plan.Order, test.order) || !slices.Equal(silent, test.silent) {
				t.Errorf("Order is %v and Silent is %v, expected %v and %v", plan.Order, silent, test.order, test.silent)
			}
			requireEqual(t, "AskCount", plan.AskCount, test.askCount)
			requireEqual(t, "ValueCount", plan.ValueCount, test.valueCount)
			requireEqual(t, "HedgeDelay", plan.HedgeDelay, time.Duration(test.hedgeMilliseconds)*time.Millisecond)
		})
	}
}

func TestContendedRecordIsReadFromEveryMember(t *testing.T) {
	p, contended, other := new(planner), newPlanInput(), newPlanInput()
	other.record[9] = 1 // the same slot, and another fingerprint
	p.recordContention(contended.record, true, loadSaturated)
	p.recordContention(other.record, false, loadSaturated)
	requireEqual(t, "AskCount of the contended record", contended.choosePlan(p).AskCount, 9)
	requireEqual(t, "ValueCount of the contended record", contended.choosePlan(p).ValueCount, 1)
	requireEqual(t, "AskCount of the other record", other.choosePlan(p).AskCount, 5)
	p.recordContention(contended.record, false, loadSaturated)
	requireEqual(t, "AskCount after an uncontended read", contended.choosePlan(p).AskCount, 5)
}

func TestWindowsEndWhenTheLastUsefulReplyIsDue(t *testing.T) {
	input := newPlanInput()
	input.load = loadIdle
	plan := input.choosePlan(new(planner))
	requireEqual(t, "FollowUpDelay", plan.FollowUpDelay, 16*time.Millisecond+2*syncMargin)
	requireEqual(t, "window of the nearest member", plan.Windows[8], 13*time.Millisecond)
	input.load, input.isProbe = loadSaturated, true
	requireEqual(t, "number of windows of a saturated client", len(input.choosePlan(new(planner)).Windows), 0)
}

func TestHedgeMarginFollowsTheShareOfHedgedReads(t *testing.T) {
	p, input := new(planner), newPlanInput()
	recordReads := func(readCount int, isHedged bool) time.Duration {
		for range readCount {
			p.recordHedge(isHedged)
		}
		return input.choosePlan(p).HedgeDelay
	}
	const base = 16 * time.Millisecond
	requireEqual(t, "HedgeDelay without a hedge", recordReads(1000, false), base)
	requireEqual(t, "HedgeDelay grew after one hedge", recordReads(1, true) > base, true)
	requireEqual(t, "HedgeDelay is still raised", recordReads(hedgeInterval-1, false) > base, true)
	requireEqual(t, "HedgeDelay after hedgeInterval reads without a hedge", recordReads(1, false), base)
	requireEqual(t, "HedgeDelay over its base when every read hedges", recordReads(1000, true)/base, 4)
}

func TestHedgeDelayIsBounded(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]time.Duration{time.Microsecond: minHedgeDelay, time.Minute: maxHedgeDelay} {
		input := newPlanInput()
		for member := range input.health {
			input.health[member].RoundTrip, input.health[member].RoundTripDeviation = roundTrip, 0
		}
		requireEqual(t, "HedgeDelay", input.choosePlan(new(planner)).HedgeDelay, expected)
	}
}

func TestIdleClientReconnectsOnlyToTheMembersThatItNeeds(t *testing.T) {
	order := []uint8{8, 7, 6, 5, 4, 3, 2, 1, 0}
	for disconnectedCount, expected := range []int{9, 8, 7, 7, 7, 7, 7, 7, 7, 7} {
		var disconnected quorum.Set
		for member := range disconnectedCount {
			disconnected.Add(member)
		}
		if actual := (&ranking{planBuffers: &planBuffers{order: order}, thresholds: thresholds, disconnected: disconnected}).countMembersToAsk(); actual != expected {
			t.Errorf("with %d disconnected members, %d are asked, expected %d", disconnectedCount, actual, expected)
		}
	}
}
