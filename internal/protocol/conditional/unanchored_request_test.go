package conditional

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// schedule interleaves the steps of calls on the zero record at random. A write of an auxiliary register
// is incomplete at first, and stays so if its call crashes. Each read may or may not see such a write.
type schedule struct {
	random     *rand.Rand
	complete   map[wire.RecordID]register.ReadResult
	incomplete map[wire.RecordID][]register.ReadResult
	published  map[wire.Version]byte // the request of each conditional write that was sent to the record
	calls      []func() (struct{}, bool)
}

// scheduledCall is the Environment of one call.
type scheduledCall struct {
	*schedule
	yield func(struct{}) bool
}

func (s *schedule) addCall(run func(Environment)) {
	next, _ := iter.Pull(func(yield func(struct{}) bool) { run(scheduledCall{s, yield}) })
	s.calls = append(s.calls, next)
}

// runCalls starts the calls in order, at most four at a time. The oldest is often paused for long.
func (s *schedule) runCalls() {
	for len(s.calls) > 0 {
		index := s.random.IntN(min(len(s.calls), 4))
		if index == 0 {
			index = s.random.IntN(min(len(s.calls), 4))
		}
		for range 1 + s.random.IntN(12) {
			if _, isRunning := s.calls[index](); !isRunning {
				s.calls = slices.Delete(s.calls, index, index+1)
				break
			}
		}
	}
}

func (c scheduledCall) Read(id wire.RecordID, options register.ReadOptions) (register.ReadResult, error) {
	c.yield(struct{}{})
	result := c.complete[id]
	for _, write := range c.incomplete[id] {
		if result.Version.Less(write.Version) && c.random.IntN(2) == 0 {
			result = write
		}
	}
	if !options.IsRegular {
		c.complete[id] = result
	}
	return result, nil
}

func (c scheduledCall) Write(id wire.RecordID, options register.WriteOptions) (register.WriteResult, error) {
	c.yield(struct{}{})
	write := register.ReadResult{Version: options.Version, Value: options.Value}
	if IsAuxiliary(write.Version) {
		c.incomplete[id] = append(c.incomplete[id], write)
		c.yield(struct{}{})
		if c.random.IntN(10) == 0 {
			return register.WriteResult{}, register.ErrOutcomeUnknown
		}
	} else if write.Version.Sequence > 0 {
		c.published[write.Version] = write.Value[0]
	}
	isSuperseded := write.Version.Less(c.complete[id].Version)
	if !isSuperseded {
		c.complete[id] = write
	}
	return register.WriteResult{Version: write.Version, IsSuperseded: isSuperseded}, nil
}

func (c scheduledCall) StartWrite(id wire.RecordID, options register.WriteOptions) {
	_, _ = c.Write(id, options)
}
func (scheduledCall) Sleep(time.Duration) error { return nil }
func (scheduledCall) Now() time.Time            { return time.Unix(1, 0) }
func (c scheduledCall) Random() uint64          { return c.random.Uint64() }

func (s *schedule) listPublished(request byte) (versions []wire.Version) {
	for version, writer := range s.published {
		if writer == request {
			versions = append(versions, version)
		}
	}
	return versions
}

func (s *schedule) newChange(request byte) Change {
	return func(register.ReadResult, wire.Version) ([]byte, error) {
		return fmt.Append([]byte{request}, s.random.Uint64()), nil
	}
}

// hasRequestID reports whether a complete log has the tag of requestID.
func (s *schedule) hasRequestID(requestID uint64) bool {
	tag := newUnanchoredCall(nil, wire.RecordID{}, requestID, nil).tag
	for _, result := range s.complete {
		if log, err := decodeWinnerLog(result.Value); err == nil && slices.Contains(log.winners, tag) {
			return true
		}
	}
	return false
}

type updateOnceFunc func(env Environment, record wire.RecordID, requestID uint64, change Change) (wire.Version, error)

// checkSchedule runs copies of three unanchored requests beside blind writes, updates and lookups.
func checkSchedule(seed uint64, update updateOnceFunc) (failure error) {
	var record wire.RecordID
	s := &schedule{
		random: rand.New(rand.NewPCG(seed, 0)), published: map[wire.Version]byte{},
		complete: map[wire.RecordID]register.ReadResult{}, incomplete: map[wire.RecordID][]register.ReadResult{},
	}
	var finalChecks []func() error
	sendCopy := func(env Environment, request byte) {
		requestID := uint64(request) << 40
		version, err := update(env, record, requestID, s.newChange(request))
		if err == nil && !s.hasRequestID(requestID) {
			failure = fmt.Errorf("request %d succeeded, and no log has its ID", request)
		}
		current := s.complete[record].Version
		finalChecks = append(finalChecks, func() error {
			versions := s.listPublished(request)
			isWrong := err == nil && len(versions) == 1 && version != versions[0] && (!version.IsZero() || !versions[0].Less(current))
			if len(versions) > 1 || isWrong || current.Less(version) {
				return fmt.Errorf("request %d wrote %v, and a copy returned %v while the record was at %v", request, versions, version, current)
			}
			if err == nil && len(versions) == 0 && current.Counter <= 1 {
				return fmt.Errorf("request %d succeeded without a write, expected that only after a blind write", request)
			}
			return nil
		})
	}
	writeBlindly := func(env Environment) {
		slot := GetSuccessor(s.complete[record].Version)
		counter := slot.Counter + []uint64{1, pairCount}[s.random.IntN(2)]
		_, _ = env.Write(record, newWrite(wire.Version{Counter: counter}, fmt.Append(nil, s.random.Uint64())))
		if s.random.IntN(2) == 0 {
			return
		}
		log, err := waitForClosedChain(env, record, slot)
		finalChecks = append(finalChecks, func() error {
			_, accepted := getPair(slot)
			final, _ := decodeWinnerLog(s.complete[accepted.getID(record)].Value)
			if err == nil && !slices.Equal(log.winners, final.winners[:min(len(log.winners), len(final.winners))]) {
				return fmt.Errorf("the log %x closed a chain, expected a prefix of the final log %x", log.winners, final.winners)
			}
			return nil
		})
	}
	for index := range 30 {
		switch s.random.IntN(6) {
		case 0:
			s.addCall(func(env Environment) { _, _ = Update(env, record, s.newChange(0)) })
		case 1, 2:
			s.addCall(writeBlindly)
		default:
			s.addCall(func(env Environment) { sendCopy(env, byte(1+index/10)) })
		}
	}
	s.runCalls()
	for _, check := range finalChecks {
		failure = errors.Join(failure, check())
	}
	return failure
}

func TestCopiesTakeEffectOnceInRandomSchedules(t *testing.T) {
	checkSchedules(t, 112000000, UpdateOnce)
}

// emptyQueue adds to an Environment a queue that gives every call the turn.
type emptyQueue struct {
	Environment
	*fixedQueue
}

func (emptyQueue) Sleep(time.Duration) error { return nil }

func TestCopiesInTurnTakeEffectOnceInRandomSchedules(t *testing.T) {
	checkSchedules(t, 117000000, func(env Environment, record wire.RecordID, requestID uint64, change Change) (wire.Version, error) {
		return UpdateOnceInTurn(emptyQueue{env, &fixedQueue{}}, record, requestID, change)
	})
}

func checkSchedules(t *testing.T, firstSeed uint64, update updateOnceFunc) {
	const seedCount = 5000
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		if err := checkSchedule(seed, update); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestCopyIsFoundAfterTheLogHasDroppedIt(t *testing.T) {
	knownbug.ExpectFailure(t, "gateway2-2", "the repetition wrote version", func(t *testing.T) {
		env := &atomicRegisters{values: map[wire.RecordID]register.ReadResult{}}
		for requestID := range uint64(maxWinnerCount) {
			if _, err := UpdateOnce(env, wire.RecordID{}, 1+requestID, formatSuccessor); err != nil {
				t.Fatal(err)
			}
		}
		if version, _ := UpdateOnce(env, wire.RecordID{}, 1, formatSuccessor); !version.IsZero() {
			t.Errorf("the repetition wrote version %v, expected no write", version)
		}
	})
}

// overtakenQueue stores a blind write on the zero record before each of the first 100 other writes.
type overtakenQueue struct {
	fixedQueue
	blindWriteCount uint64
}

func (*overtakenQueue) Sleep(time.Duration) error { return nil }

func (q *overtakenQueue) Write(id wire.RecordID, options register.WriteOptions) (register.WriteResult, error) {
	if q.blindWriteCount < 100 {
		q.blindWriteCount++
		q.StartWrite(wire.RecordID{}, newWrite(wire.Version{Counter: 1 + q.blindWriteCount}, []byte("blind")))
	}
	return q.fixedQueue.Write(id, options)
}

func formatSuccessor(_ register.ReadResult, successor wire.Version) ([]byte, error) {
	return []byte(successor.String()), nil
}

func newOvertakenQueue() *overtakenQueue {
	env := &overtakenQueue{}
	env.values = map[wire.RecordID]register.ReadResult{}
	return env
}

func TestBlindWriterDoesNotStarveARequest(t *testing.T) {
	for bugID, update := range map[string]func(QueueEnvironment) (wire.Version, error){
		"gateway5-2": func(env QueueEnvironment) (wire.Version, error) {
			return UpdateOnceInTurn(env, wire.RecordID{}, 1, formatSuccessor)
		},
		"gateway6-3": func(env QueueEnvironment) (wire.Version, error) {
			return UpdateOnce(env, wire.RecordID{}, 1, formatSuccessor)
		},
	} {
		t.Run(bugID, func(t *testing.T) {
			knownbug.ExpectFailure(t, bugID, "returned <nil> after 100 blind writes", func(t *testing.T) {
				env := newOvertakenQueue()
				if _, err := update(env); err != nil || env.blindWriteCount != 1 {
					t.Errorf("the call returned %v after %d blind writes, expected success after 1", err, env.blindWriteCount)
				}
			})
		})
	}
}

func TestLateCopyOfAnOvertakenRequestWritesNothing(t *testing.T) {
	env := newOvertakenQueue()
	if _, err := UpdateOnceInTurn(env, wire.RecordID{}, 1, formatSuccessor); err != nil {
		t.Fatal(err)
	}
	env.blindWriteCount = 100
	edited, err := Update(env, wire.RecordID{}, formatSuccessor)
	if err != nil {
		t.Fatal(err)
	}
	_, err = UpdateOnceInTurn(env, wire.RecordID{}, 1, formatSuccessor)
	if current := env.values[wire.RecordID{}].Version; err != nil || current != edited {
		t.Errorf("the late copy returned %v and left version %v, expected success and %v", err, current, edited)
	}
}

func TestCopyIsFoundBehindAnAbandonedPromise(t *testing.T) {
	env := &atomicRegisters{values: map[wire.RecordID]register.ReadResult{}}
	if _, err := UpdateOnce(env, wire.RecordID{}, 1, formatSuccessor); err != nil {
		t.Fatal(err)
	}
	env.writeChain(t, 1+pairCount, 0)
	env.failingWrite = env.writeCount + 2 // the write after the promise
	_, _ = Update(env, wire.RecordID{}, formatSuccessor)
	if _, err := UpdateOnce(env, wire.RecordID{}, 1, func(register.ReadResult, wire.Version) ([]byte, error) { return nil, ErrConflict }); err != nil {
		t.Errorf("the repetition with a false condition returned %v, expected success", err)
	}
}

func TestRepeatedCreationIsNotRefused(t *testing.T) {
	errExists := errors.New("the record exists")
	createRecord := func(current register.ReadResult, successor wire.Version) ([]byte, error) {
		if !current.Version.IsZero() {
			return nil, errExists
		}
		return formatSuccessor(current, successor)
	}
	checkRepetition := func(t *testing.T, laterWriteCount uint64) {
		env := &atomicRegisters{values: map[wire.RecordID]register.ReadResult{}}
		_, err := UpdateOnce(env, wire.RecordID{}, 1, createRecord)
		for index := uint64(0); index < laterWriteCount && err == nil; index++ {
			_, err = UpdateOnce(env, wire.RecordID{}, 2+index, formatSuccessor)
		}
		if err != nil {
			t.Fatal(err)
		}
		if _, err := UpdateOnce(env, wire.RecordID{}, 1, createRecord); errors.Is(err, errExists) {
			t.Error("the repetition was refused, although the request has taken effect")
		}
	}
	t.Run("remembered", func(t *testing.T) { checkRepetition(t, 50) })
	t.Run("forgotten", func(t *testing.T) {
		knownbug.ExpectFailure(t, "clients12-4", "the repetition was refused", func(t *testing.T) { checkRepetition(t, maxWinnerCount) })
	})
}
