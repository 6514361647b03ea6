package records

import (
	"fmt"
	"math/rand/v2"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/sentinel"
)

// This file has the rules that the watches of the Go client and of the gateway share.

// PollInterval is the longest time between the starts of two reads of a watch, unless a read takes longer.
const PollInterval = 2 * time.Second

// ErrVersionLost is maskstore.ErrVersionLost.
var ErrVersionLost = sentinel.New("the record's version is below the one that the watch has seen")

// DetectChange reports whether current follows known, which may have been parsed from its text. If it precedes known, the error wraps ErrVersionLost.
func DetectChange(known, current wire.Version) (isChanged bool, err error) {
	switch {
	case current == known || current.String() == known.String():
		return false, nil
	case current.Less(known):
		return false, fmt.Errorf("%w: it is %v, expected at least %v; that version is of another record or cluster, or a recovery has lost it",
			ErrVersionLost, current, known)
	}
	return true, nil
}

// PollSchedule gives each watch a random phase, so that watches which start together do not poll together.
type PollSchedule struct{ dueAt time.Time }

// NewPollSchedule returns the schedule of a watch whose first read starts now.
func NewPollSchedule() *PollSchedule { return &PollSchedule{time.Now().Add(-rand.N(PollInterval))} }

// ComputeNextDelay advances s, and returns the time until the next read.
func (s *PollSchedule) ComputeNextDelay() time.Duration {
	now := time.Now()
	delay := max(s.dueAt.Add(PollInterval).Sub(now), 0)
	s.dueAt = now.Add(delay)
	return delay
}
