package proposer

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

var (
	retentionSeedCount = flag.Uint64("retention-seeds", 400, "the number of seeds of TestNoCopyAppliesTwiceWithinTheRetention")
	firstRetentionSeed = flag.Uint64("first-retention-seed", 0, "the first of those seeds")
)

var modelStartTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

var errRepeatedTag = errors.New("the tag shows a repetition")

// modelRequest is the ID or the tag that the copies of a request share.
type modelRequest struct {
	id, tag         uint64
	isUnconditional bool
	// evaluationTimes has the true time at which each attempt to apply the request began.
	evaluationTimes []time.Duration
}

// retentionRun sends copies of requests to a modelGroup. The record's value lists the attempts that have taken effect.
type retentionRun struct {
	*modelGroup
	capacity        requesttable.Capacity
	requests        []*modelRequest
	suspensionDepth int
	eventCount      int
}

// modelAttemptBytes is the size of a request's index and an attempt's index in the record's value.
const modelAttemptBytes = 4

const maxModelEventCount = 150

func newRetentionRun(seed uint64, flaw modelFlaw) *retentionRun {
	r := &retentionRun{modelGroup: newModelGroup(seed, 10+3*int(seed%2)), capacity: requesttable.DefaultCapacity}
	r.flaw = flaw
	r.faultRate = []float64{0.02, 0.1, 0.2, 0.4}[r.random.IntN(4)]
	r.allowsRelease7 = r.random.IntN(4) == 0
	r.capacity.EntryCount = 1 + r.random.IntN(8)
	r.capacity.ChunkRequestCount = 1 + r.random.IntN(6)
	r.capacity.ChainRequestCount = 1 + r.random.IntN(20)
	r.suspendWriter = func() {
		if r.suspensionDepth++; r.suspensionDepth < 3 {
			r.runEvents(1 + r.random.IntN(8))
		}
		r.suspensionDepth--
	}
	return r
}

func (r *retentionRun) drawDuration() time.Duration {
	limits := []time.Duration{time.Second, time.Minute, time.Minute, 5 * time.Minute, requesttable.Retention + time.Minute}
	return time.Duration(r.random.Int64N(int64(limits[r.random.IntN(len(limits))])))
}

func (r *retentionRun) drawClockOffset() time.Duration {
	offsets := []time.Duration{0, r.drawDuration(), 20 * time.Minute, 24 * time.Hour, 20 * year}
	return offsets[r.random.IntN(len(offsets))] * time.Duration(1-2*r.random.IntN(2))
}

func (r *retentionRun) runEvents(count int) {
	for ; count > 0 && r.eventCount < maxModelEventCount; count-- {
		r.eventCount++
		// A fault affects one member, most, or all.
		affected := r.random.Perm(len(r.members))[:[]int{1, len(r.members) - 3, len(r.members)}[r.random.IntN(3)]]
		switch event := r.random.IntN(100); {
		case event < 20:
			r.now += r.drawDuration()
		case event < 28:
			offset := r.drawClockOffset()
			for _, member := range affected {
				r.members[member].clockOffset = offset
			}
		case event < 32:
			for _, member := range affected {
				r.restartMember(r.members[member], event >= 30)
			}
		case event < 34: // A member is replaced, and the upgrade may finish.
			r.epoch++
			r.restartMember(r.members[affected[0]], true)
			r.allowsRelease7 = r.allowsRelease7 && event == 32
		case event < 65 && len(r.requests) > 0:
			_, _ = r.sendCopy(len(r.requests) - 1 - r.random.IntN(min(len(r.requests), 20)))
		default:
			_, _ = r.sendCopy(r.addRequest(r.random.IntN(3)))
		}
	}
}

// addRequest returns the index of a new edit, unconditional write or tagged update, for the kinds from 0 on.
func (r *retentionRun) addRequest(kind int) (index int) {
	request := &modelRequest{id: r.random.Uint64() | 2, isUnconditional: kind == 1}
	if kind == 2 {
		request = &modelRequest{tag: request.id}
	}
	r.requests = append(r.requests, request)
	return len(r.requests) - 1
}

func (r *retentionRun) sendCopy(index int) (Result, error) {
	request, hasTag := r.requests[index], false
	writer := &modelWriter{modelGroup: r.modelGroup, clock: modelStartTime.Add(r.now + r.drawClockOffset())}
	change := func(current register.ReadResult, _ wire.Version) (Effect, error) {
		if hasTag {
			return Effect{}, errRepeatedTag
		}
		stored := binary.BigEndian.AppendUint16(current.Value, uint16(index))
		stored = binary.BigEndian.AppendUint16(stored, uint16(len(request.evaluationTimes)))
		request.evaluationTimes = append(request.evaluationTimes, r.now)
		return Effect{Stored: stored}, nil
	}
	return Write(writer, Request{
		ID: request.id, IsUnconditional: request.isUnconditional, ReadsBase: true, Change: change, TableCapacity: r.capacity,
		Tag: request.tag, ReportTag: func(isFound bool) { hasTag = isFound },
	})
}

// checkEffects returns the number of requests that have applied again after their retention.
func (r *retentionRun) checkEffects() (repetitionCount int, err error) {
	if r.hasLostChunk {
		return 0, errors.New("a chosen table names a chunk that was replaced")
	}
	lastTimes := map[uint16]time.Duration{}
	for attempt := range slices.Chunk(r.chosen.Value, modelAttemptBytes) {
		index := binary.BigEndian.Uint16(attempt)
		evaluatedAt := r.requests[index].evaluationTimes[binary.BigEndian.Uint16(attempt[2:])]
		if lastTime, isRepeated := lastTimes[index]; isRepeated {
			if evaluatedAt-lastTime < requesttable.Retention {
				return 0, fmt.Errorf("request %d has applied at %v and at %v", index, lastTime, evaluatedAt)
			}
			repetitionCount++
		}
		lastTimes[index] = evaluatedAt
	}
	return repetitionCount, nil
}

// checkExpiry requires that every tag and every chunk expires once the faults have ended, whatever the clocks show.
func (r *retentionRun) checkExpiry() error {
	r.faultRate = 0
	for range 2 {
		if _, err := r.sendCopy(r.addRequest(0)); err != nil && !errors.Is(err, ErrTableFull) {
			return fmt.Errorf("a write without faults has failed: %w", err)
		}
		r.now += requesttable.Retention + time.Minute
	}
	index := slices.IndexFunc(r.requests, func(request *modelRequest) bool { return request.tag != 0 })
	if index < 0 {
		index = r.addRequest(2)
	}
	if _, err := r.sendCopy(index); err != nil {
		return fmt.Errorf("a tagged write after the retention has failed: %w", err)
	}
	if table, _ := requesttable.Decode(r.chosen.Table); len(table.Chains) > 0 {
		return fmt.Errorf("%d chains remain after the retention, expected 0", len(table.Chains))
	}
	return nil
}

func runRetentionSeed(seed uint64, flaw modelFlaw) (r *retentionRun, repetitionCount int, err error) {
	r = newRetentionRun(seed, flaw)
	r.runEvents(maxModelEventCount)
	if repetitionCount, err = r.checkEffects(); err == nil && flaw == flawNone {
		err = r.checkExpiry()
	}
	return r, repetitionCount, err
}

// s4core-2, s4raise-3, restart-step. Clocks step, writers are suspended, and members restart, lose their disks or
// are replaced, in groups of 10 and 13 with two liars.
func TestNoCopyAppliesTwiceWithinTheRetention(t *testing.T) {
	var repetitionCount, chunkStoreCount, chunkReadCount atomic.Int64
	var seeds errgroup.Group
	seeds.SetLimit(runtime.GOMAXPROCS(0))
	for offset := range *retentionSeedCount {
		seeds.Go(func() error {
			seed := *firstRetentionSeed + offset
			r, count, err := runRetentionSeed(seed, flawNone)
			repetitionCount.Add(int64(count))
			chunkStoreCount.Add(int64(r.chunkStoreCount))
			chunkReadCount.Add(int64(r.chunkReadCount))
			if err != nil {
				return fmt.Errorf("seed %d: %w", seed, err)
			}
			return nil
		})
	}
	if err := seeds.Wait(); err != nil {
		t.Fatal(err)
	}
	counts := []int64{repetitionCount.Load(), chunkStoreCount.Load(), chunkReadCount.Load()}
	if t.Logf("repetitions after the retention, stored chunks, read chunks: %v", counts); slices.Contains(counts, 0) {
		t.Error("a count is 0, expected that the seeds reach every case")
	}
}

func TestRetentionModelDetectsFlaws(t *testing.T) {
	for _, flaw := range []modelFlaw{
		flawTrustsLiars, flawWallClockUptime, flawUptimeSpansAWipe, flawTrustsLyingSearch, flawTrustsLyingAbsence,
	} {
		const seedCount = 30
		failureCount := 0
		for seed := range uint64(seedCount) {
			if _, _, err := runRetentionSeed(seed, flaw); err != nil {
				failureCount++
			}
		}
		if t.Logf("%s: %d of %d seeds fail", flaw, failureCount, seedCount); failureCount == 0 {
			t.Errorf("no seed detects that %s", flaw)
		}
	}
}

// reports-4, listed-20
func TestWriteCostIsIndependentOfTheNumberOfRequestIDs(t *testing.T) {
	const requestCount, maxTableBytes = 5000, 4 << 10
	g := newModelGroup(1, 10)
	changeCount := 0
	var change Change = func(register.ReadResult, wire.Version) (Effect, error) {
		changeCount++
		return Effect{Stored: fmt.Append(nil, changeCount)}, nil
	}
	capacity := requesttable.DefaultCapacity
	capacity.RetainedCount = requestCount / 10
	writeRequest := func(index uint64) Result {
		request := Request{ID: (index + 1) * 0x9e3779b97f4a7c15, IsUnconditional: true, Change: change, TableCapacity: capacity}
		result, err := Write(&modelWriter{modelGroup: g, clock: modelStartTime}, request)
		if err != nil || len(g.chosen.Table) > maxTableBytes {
			t.Fatalf("request %d returned %v beside a table of %d bytes, expected at most %d", index, err, len(g.chosen.Table), maxTableBytes)
		}
		return result
	}
	var etags []wire.Version
	for index := range uint64(requestCount) {
		etags = append(etags, writeRequest(index).ETag)
	}
	if g.searchCount > 10 || g.chunkReadCount > 0 {
		t.Errorf("%d writes took %d searches and %d reads of chunks, expected at most 10 and 0", requestCount, g.searchCount, g.chunkReadCount)
	}
	for index := uint64(0); index < requestCount; index += 97 {
		if result := writeRequest(index); !isSameETag(result.ETag, etags[index]) || changeCount != requestCount {
			t.Fatalf("a copy of request %d returned %v after %d changes, expected %v", index, result.ETag, changeCount, etags[index])
		}
	}
}

func TestLostChunkMakesTheOutcomeUnknown(t *testing.T) {
	r := newRetentionRun(0, flawNone)
	r.faultRate = 0
	r.allowsRelease7 = false
	for r.chunkStoreCount < 3 {
		_, _ = r.sendCopy(r.addRequest(0))
	}
	for _, member := range r.members {
		delete(r.chunks, requesttable.GetChunkID(wire.RecordID{}, wire.ChunkAddress{}))
		r.restartMember(member, true)
	}
	if _, err := r.sendCopy(0); !errors.Is(err, ErrEntryEvicted) || len(r.requests[0].evaluationTimes) != 1 {
		t.Errorf("the copy returned %v after the evaluations at %v, expected %v", err, r.requests[0].evaluationTimes, ErrEntryEvicted)
	}
}

// A restore that skips a record adds the backup's IDs to its table, from where they move to a later chunk.
func TestRestoredIDDoesNotHideTheResultInAnEarlierChunk(t *testing.T) {
	r := newRetentionRun(0, flawNone)
	r.faultRate = 0
	r.allowsRelease7 = false
	r.capacity.ChainRequestCount = requesttable.DefaultCapacity.ChainRequestCount
	storeChunks := func() {
		for expectedCount := r.chunkStoreCount + 3; r.chunkStoreCount < expectedCount; {
			_, _ = r.sendCopy(r.addRequest(0))
		}
	}
	first, _ := r.sendCopy(r.addRequest(0))
	storeChunks()
	writer := &modelWriter{modelGroup: r.modelGroup, clock: modelStartTime}
	if _, err := FenceRecord(writer, wire.RecordID{}, requesttable.Request{ID: r.requests[0].id}); err != nil {
		t.Fatal(err)
	}
	storeChunks()
	if result, err := r.sendCopy(0); err != nil || !isSameETag(result.ETag, first.ETag) {
		t.Errorf("the copy returned %v and %v, expected the ETag %v", result.ETag, err, first.ETag)
	}
}
