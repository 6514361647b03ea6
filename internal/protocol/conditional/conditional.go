// Package conditional replaces a record's value only if no other write has replaced it first.
//
// A conditional write stores the successor of the version that it read. No version lies between the
// two, so the only question is which of several competing values becomes the successor. The clients
// decide that by Paxos, in which two ordinary registers beside the record serve as the acceptors.
// Servers need no logic for it, and reads and blind writes take no part.
//
// The logic is sequential code that reaches the outside world only through an Environment, so the
// deterministic simulator runs the same code as the client. docs/conditional-writes.md has the proof.
package conditional

import (
	"errors"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Environment supplies the registers, time and randomness for one call, and enforces its deadline.
type Environment interface {
	// Read runs a register read.
	Read(id wire.RecordID, options register.ReadOptions) (register.ReadResult, error)
	// Write runs a register write. Its error wraps register.ErrUnavailable only if nothing was sent.
	Write(id wire.RecordID, options register.WriteOptions) (register.WriteResult, error)
	// StartWrite runs a register write in the background, where it may outlive the call.
	StartWrite(id wire.RecordID, options register.WriteOptions)
	// Sleep returns an error if the call is canceled, or reaches its deadline, within duration.
	Sleep(duration time.Duration) error
	// Now returns the wall-clock time. Within the fault model, it affects only how soon competing writers finish.
	Now() time.Time
	// Random returns a uniformly distributed number.
	Random() uint64
}

// Change returns the bytes to store in place of current. successor is the version that they will
// have, without its digest. The digest identifies a proposal, so no two calls, by any client, may
// return the same bytes. An envelope's random nonce ensures that.
type Change func(current register.ReadResult, successor wire.Version) (stored []byte, err error)

// Update reads record, and stores the result of change directly after the version that it read. If
// another write gets there first, it starts again, but only once it knows that the earlier result
// can never take effect.
//
// An error of change is returned as it is. Every other error wraps register.ErrOutcomeUnknown if
// the last result of change may take effect, and register.ErrUnavailable otherwise.
func Update(env Environment, record wire.RecordID, change Change) (wire.Version, error) {
	return UpdateForRequest(env, record, 0, change)
}

// UpdateForRequest is Update, and unless requestID is 0 it lets FindRequest recognize the result.
func UpdateForRequest(env Environment, record wire.RecordID, requestID uint64, change Change) (wire.Version, error) {
	return updateWithBackoff(env, record, change, func(p *proposal) {
		if requestID != 0 {
			p.tag = getTag(p.slot, requestID)
		}
	})
}

// updateWithBackoff is Update, and passes each proposal to configure before it runs.
func updateWithBackoff(env Environment, record wire.RecordID, change Change, configure func(*proposal)) (wire.Version, error) {
	for lossCount := 0; ; lossCount++ {
		env := &generationEnvironment{Environment: env}
		startedAt := env.Now()
		current, err := env.Read(record, register.ReadOptions{IsBase: true})
		if err != nil {
			return wire.Version{}, outcomeError{register.ErrUnavailable, err}
		}
		readDuration := env.Now().Sub(startedAt)
		stored, err := change(current, GetSuccessor(current.Version))
		if err != nil {
			return wire.Version{}, err
		}
		if version, err := replace(env, record, current.Version, stored, startedAt, configure); !errors.Is(err, ErrConflict) && !CanRestart(err) {
			return version, err
		}
		if err := env.Sleep(getUpdateBackoff(readDuration, lossCount, env.Random())); err != nil {
			return wire.Version{}, outcomeError{register.ErrUnavailable, blameWriters(err)}
		}
	}
}

// Replace is one attempt of Update: it stores the bytes stored as the successor of base, or returns
// ErrConflict. base must be the result of a read of record, which counts as the start of the call.
// An invented base would block the record's later conditional writes.
//
// The epoch of that read is unknown, so Replace fails unless the record has generation 0.
func Replace(env Environment, record wire.RecordID, base wire.Version, stored []byte) (wire.Version, error) {
	return replace(&generationEnvironment{env, firstEpoch}, record, base, stored, env.Now(), func(*proposal) {})
}

func replace(env Environment, record wire.RecordID, base wire.Version, stored []byte, readAt time.Time, configure func(*proposal)) (wire.Version, error) {
	p := newProposal(env, record, base, stored)
	p.baseReadAt = readAt
	configure(p)
	result, err := p.run()
	switch {
	case err != nil:
		return wire.Version{}, outcomeError{p.getFailureOutcome(), err}
	case result == outcomeLost:
		return wire.Version{}, ErrConflict
	}
	return p.own.Version, nil
}

// IsExpected reports whether a record at version current meets the condition expected. exists is
// false for an absent record and for a tombstone, both of which a zero expected matches.
// It compares the texts, because expected may be parsed from one and then lacks most of its digest.
func IsExpected(expected, current wire.Version, exists bool) bool {
	if expected.IsZero() {
		return !exists
	}
	return expected.String() == current.String()
}
