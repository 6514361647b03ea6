// Package byzantine provides servers that lie, as test doubles for fault tests.
//
// A Liar wraps a correct replica and alters its replies. It has no I/O, clock or goroutine,
// so RunServer and the simulator share it. Liars hold the encryption secrets, so their
// forgeries decrypt and only the vote can reject them.
package byzantine

import (
	"fmt"
	"slices"
)

// Behavior names one way of lying.
type Behavior string

// The behaviors apply to clients and to repair agents alike.
const (
	// Honest is the correct server, including its recovery.
	Honest Behavior = "honest"
	// Forge reports a value that no client wrote as committed, above every real version.
	Forge Behavior = "forge"
	// Stale acknowledges and discards writes, and so serves a frozen state.
	Stale Behavior = "stale"
	// Inflate reports the maximum counter, pending count and epoch.
	Inflate Behavior = "inflate"
	// Equivocate selects another behavior, and another forgery, for each client and request.
	Equivocate Behavior = "equivocate"
	// FalseCommit reports a pending version, or else an invented one, as committed.
	FalseCommit Behavior = "false-commit"
	// WrongRecord answers with the state of another record.
	WrongRecord Behavior = "wrong-record"
	// NotFound reports that it has no record.
	NotFound Behavior = "not-found"
	// WithholdValue votes correctly but never sends a value.
	WithholdValue Behavior = "withhold-value"
	// CorruptValue votes correctly but sends values that do not match their digest.
	CorruptValue Behavior = "corrupt-value"
	// Silent accepts connections and never replies.
	Silent Behavior = "silent"
	// Slow sends its replies one byte at a time.
	Slow Behavior = "slow"
	// Garbage sends malformed, oversized, repeated and unsolicited frames.
	Garbage Behavior = "garbage"
)

// Behaviors lists every behavior, Honest first.
var Behaviors = []Behavior{
	Honest, Forge, Stale, Inflate, Equivocate, FalseCommit, WrongRecord,
	NotFound, WithholdValue, CorruptValue, Silent, Slow, Garbage,
}

// ParseBehavior returns the behavior with the given name.
func ParseBehavior(name string) (Behavior, error) {
	if !slices.Contains(Behaviors, Behavior(name)) {
		return "", fmt.Errorf("behavior is %q, expected one of %v", name, Behaviors)
	}
	return Behavior(name), nil
}

// needsRestart reports whether the behavior leaves damage that outlasts it: acknowledged
// writes that were never stored, or connections with unanswered requests or partial frames.
func (b Behavior) needsRestart() bool {
	return b == Stale || b == Silent || b == Slow || b == Garbage
}
