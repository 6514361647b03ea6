package register

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

var errRefused = errors.New("connection refused")

func makeValue(counter uint64) []byte { return fmt.Appendf(nil, "value %d", counter) }

// makeVersion returns the version of makeValue(counter), or the zero version for 0.
func makeVersion(counter uint64) wire.Version {
	if counter == 0 {
		return wire.Version{}
	}
	return wire.Version{Counter: counter, UnixNano: 1, Digest: sha256.Sum256(makeValue(counter))}
}

func makeVersions(counters ...uint64) (versions []wire.Version) {
	for _, counter := range counters {
		versions = append(versions, makeVersion(counter))
	}
	return versions
}

func makeReport(committed uint64, pending ...uint64) wire.Reply {
	return wire.Reply{Committed: makeVersion(committed), Versions: makeVersions(pending...)}
}

func attachValue(reply wire.Reply, counter uint64) wire.Reply {
	reply.ValueVersion, reply.Value = makeVersion(counter), makeValue(counter)
	return reply
}

type message struct {
	member int
	tag    uint32
	*wire.Request
}

// fixture drives an operation on a group with b=2 and n=9, whose plan is the members in order.
type fixture struct {
	t           *testing.T
	operation   Operation
	group       Group
	now         time.Duration
	unreachable quorum.Set
	unanswered  []message
}

func startFixture(t *testing.T, operation Operation, askCount, valueCount int, unreachable ...int) *fixture {
	thresholds, _ := quorum.NewThresholds(2, 9)
	f := &fixture{t: t, operation: operation, now: time.Hour}
	for _, member := range unreachable {
		f.unreachable.Add(member)
	}
	f.group = Group{Thresholds: thresholds, Sender: f, Plan: Plan{
		Order: []uint8{0, 1, 2, 3, 4, 5, 6, 7, 8}, AskCount: askCount, ValueCount: valueCount, HedgeDelay: time.Millisecond,
	}}
	operation.Start(f.now, f.group)
	return f
}

func (f *fixture) Send(member int, tag uint32, request *wire.Request) error {
	if f.unreachable.Contains(member) {
		return errRefused
	}
	f.unanswered = append(f.unanswered, message{member, tag, request.Clone()})
	return nil
}

// answer gives reply to each member's oldest unanswered request of kind.
func (f *fixture) answer(kind wire.Kind, reply wire.Reply, members ...int) {
	f.t.Helper()
	reply.Kind = kind
	for _, member := range members {
		index := slices.IndexFunc(f.unanswered, func(m message) bool { return m.member == member && m.Kind == kind })
		if index < 0 {
			f.t.Fatalf("member %d has no unanswered %v", member, kind)
		}
		tag := f.unanswered[index].tag
		f.unanswered = slices.Delete(f.unanswered, index, index+1)
		f.operation.HandleReply(f.now, tag, &reply)
	}
}

func (f *fixture) tick() {
	f.now = max(f.now, f.operation.NextTick())
	f.operation.Tick(f.now)
}

func (f *fixture) checkUnanswered(kind wire.Kind, expected ...int) {
	f.t.Helper()
	var members []int
	for _, m := range f.unanswered {
		if m.Kind == kind {
			members = append(members, m.member)
		}
	}
	if slices.Sort(members); !slices.Equal(members, expected) {
		f.t.Fatalf("members with an unanswered %v are %v, expected %v", kind, members, expected)
	}
}

func (f *fixture) checkDone(expected bool) {
	f.t.Helper()
	if f.operation.IsDone() != expected {
		f.t.Fatalf("IsDone is %t, expected %t", !expected, expected)
	}
}

func (f *fixture) checkRead(counter uint64, rounds int) {
	f.t.Helper()
	f.checkDone(true)
	result := f.operation.(*Read).Result()
	if result.Version != makeVersion(counter) || result.Rounds != rounds || counter > 0 && !slices.Equal(result.Value, makeValue(counter)) {
		f.t.Fatalf("result is %v, %q in %d rounds; expected counter %d in %d rounds", result.Version, result.Value, result.Rounds, counter, rounds)
	}
}
