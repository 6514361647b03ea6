package simulation

import (
	"errors"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// CountRecognizedCopies counts the copies of a request that returned the result of an earlier copy.
const CountRecognizedCopies = "ballots: repeated requests with an earlier copy's result"

// repetition is a request with a caller's ID, of which a proxy or a library sends several copies.
type repetition struct {
	id              uint64
	isUnconditional bool
	startedAt       int64 // the historyClock at the start of the first copy
	// entries has the history entry of each copy. At most one of them may take effect.
	entries   []*access
	hasResult bool
	result    wire.Version // zero for a conflict
	replaced  wire.Version // zero unless a copy has learned that another write replaced the request
	// evictedOutcomes has the successes that copies have returned without an ETag.
	evictedOutcomes []requesttable.Outcome
}

// newRepetition returns a request of r that has no copy yet.
func (s *simulation) newRepetition(r *record, isUnconditional bool) *repetition {
	r.historyClock++
	request := &repetition{id: s.random.Uint64() | 1, isUnconditional: isUnconditional, startedAt: r.historyClock}
	r.repetitions = append(r.repetitions, request)
	return request
}

// newCopy returns one copy of request.
func (h *host) newCopy(r *record, request *repetition, expected *wire.Version) *conditionalCall {
	c := h.newConditionalCall(r, expected)
	c.repetition = request
	return c
}

// scheduleRepetitions adds requests with two to four copies each to the workload.
func (r *run) scheduleRepetitions(w workload) {
	r.hasConditionalWrites = true
	for range 1 + r.random.IntN(4) {
		record := drawElement(r.random, r.records...)
		r.scheduleFault(r.drawUniformDuration(r.duration), func() { r.startRepetition(record, w) })
	}
}

func (r *run) startRepetition(record *record, w workload) {
	current := record.floor.ETag()
	expected := drawElement(r.random, nil, nil, &current, &wire.Version{})
	request := r.newRepetition(record, expected == nil && r.drawBool(0.5))
	spread := r.drawDuration(time.Millisecond, r.duration)
	for range 2 + r.random.IntN(3) {
		client := drawElement(r.random, r.clients...)
		r.scheduleOn(client, r.drawUniformDuration(spread), func() {
			if !r.isFaulty {
				return
			}
			c := client.newCopy(record, request, expected)
			r.addStepFaults(c, w)
			r.operations = append(r.operations, c.start(drawElement(r.random, 0, 0, 300*time.Millisecond)).progress)
		})
	}
}

// addEntry adapts the history entry of a copy that is starting. Any copy may complete another one's proposal.
func (request *repetition) addEntry(entry *access) {
	entry.startedAt = request.startedAt
	if request.isUnconditional {
		entry.kind = kindWrite
	}
	request.entries = append(request.entries, entry)
}

// checkCopyResult requires that all copies of a request have one result. It returns
// the history entry that has the result, which belongs to the copy that proposed it.
func (c *conditionalCall) checkCopyResult(own *access, version wire.Version, err error) *access {
	s, request := c.host.sim, c.repetition
	if err != nil && !errors.Is(err, errConflict) {
		if errors.Is(err, register.ErrUnavailable) && own.endedAt != 0 {
			s.reportViolation(ViolationNotLinearizable, "a copy of a request of %v took effect as %v, and returned %v", c.record, own.version, err)
		}
		return own
	}
	switch {
	case !request.hasResult:
		request.hasResult, request.result = true, version
	case request.result == version:
		s.counts[CountRecognizedCopies]++
	case !s.mayEvaluateAgain(c.record, c.expected):
		s.reportViolation(ViolationRepeatedRequest, "copies of one request of %v returned %v and %v", c.record, request.result, version)
	}
	if index := slices.IndexFunc(request.entries, func(a *access) bool { return a.version == version }); index >= 0 && err == nil {
		return request.entries[index]
	}
	return own
}

// mayEvaluateAgain reports whether a repeated request is outside the guarantee. That needs a new generation,
// or the expiry of a request that expects no single ETag.
func (s *simulation) mayEvaluateAgain(r *record, expected *wire.Version) bool {
	hasOneETag := expected != nil && !expected.IsZero()
	return s.getGeneration(r) != 0 || (!hasOneETag && s.mayForgetRequests(r))
}

// checkRepetitions also covers the copies that have returned no result.
func (s *simulation) checkRepetitions(r *record) {
	for _, request := range r.repetitions {
		var effects []wire.Version
		if !request.replaced.IsZero() {
			effects = append(effects, request.replaced)
		}
		for _, entry := range request.entries {
			if r.hasTakenEffect(entry.version) {
				effects = append(effects, entry.version)
			}
		}
		if len(effects) > 1 && !s.mayForgetRequests(r) {
			s.reportViolation(ViolationRepeatedRequest, "copies of one request of %v took effect as %v", r, effects)
		}
		s.checkEvictedOutcomes(r, request)
	}
}
