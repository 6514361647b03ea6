package simulation

import (
	"errors"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file has the Updates that keep their record's value, and whose callers then report success.

// CountConfirmations counts those that have excluded the value of a failed call.
const CountConfirmations = "operations: unchanged values confirmed above a failed write"

// errUnchanged is the result of a change that finds nothing to do.
var errUnchanged = errors.New("the record needs no change")

// failedValues has the values of one record's interrupted conditional writes.
type failedValues struct {
	all      []wire.Version
	excluded []wire.Version // a later call has confirmed a lower ETag
}

// hasConfirmations selects the seeds in which every Update of the workload keeps the value.
func (s *simulation) hasConfirmations() bool { return s.seed%8 == 5 }

// recordConfirmation follows a call that has kept confirmed, and that began after failedCount calls had failed.
func (s *simulation) recordConfirmation(r *record, confirmed wire.Version, failedCount int) {
	for _, failed := range r.failedValues.all[:failedCount] {
		if confirmed.Less(failed) {
			s.counts[CountConfirmations]++
			r.failedValues.excluded = append(r.failedValues.excluded, failed)
		}
	}
}

func (s *simulation) checkConfirmations(r *record) {
	if index := slices.IndexFunc(r.failedValues.excluded, r.hasTakenEffect); index >= 0 && s.getGeneration(r) == 0 {
		s.reportViolation(ViolationNotLinearizable, "the failed write %v of %v has replaced a value that a later call confirmed",
			r.failedValues.excluded[index], r)
	}
}
