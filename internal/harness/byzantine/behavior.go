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

// The behaviors apply to clients and to repair agents alike, except for ForgeToClients.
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
	// ForgeToClients is Forge to clients, and Honest to repair agents and administrators.
	ForgeToClients Behavior = "forge-to-clients"
)

// These behaviors aim at a caller's latency and resources instead of its answer.
const (
	// DropReads leaves one Read in ten unanswered.
	DropReads Behavior = "drop-reads"
	// DelayBelowHedge delays every reply by slightly less than the shortest hedge delay.
	DelayBelowHedge Behavior = "delay-below-hedge"
	// DelayGradually raises its delay so slowly that a caller's hedge delay follows it.
	DelayGradually Behavior = "delay-gradually"
	// DelayBelowTimeout delays one reply in ten by slightly less than one of a caller's timeouts.
	DelayBelowTimeout Behavior = "delay-below-timeout"
	// DelayValues delays only the replies that carry a value.
	DelayValues Behavior = "delay-values"
	// DropValues omits one value in ten.
	DropValues Behavior = "drop-values"
	// LargeValues adds an invented pending version, with a value of the largest size, to every Read.
	LargeValues Behavior = "large-values"
	// InflateSize announces a value of the largest size, for which a caller would wait longer, and sends none.
	InflateSize Behavior = "inflate-size"
	// FloodPages fills every page with invented versions directly below the cursor, and always claims to have more.
	FloodPages Behavior = "flood-pages"
	// FalseFollowUps follows a Read with as many follow-ups as it may have, which report invented versions as committed.
	FalseFollowUps Behavior = "false-follow-ups"
	// FloodFollowUps sends more follow-ups than a Read may have, even if it asked for none.
	FloodFollowUps Behavior = "flood-follow-ups"
	// FloodDuplicates sends every reply many times.
	FloodDuplicates Behavior = "flood-duplicates"
	// FloodUnsolicited follows every reply with many that answer no request.
	FloodUnsolicited Behavior = "flood-unsolicited"
	// FloodMaps claims a newer map in every reply, and supplies invalid ones.
	FloodMaps Behavior = "flood-maps"
	// FloodKeyUpdates completes the TLS handshake and then sends only KeyUpdate messages. Without TLS it is Silent.
	FloodKeyUpdates Behavior = "flood-key-updates"
)

// Behaviors lists every behavior but BallotBehaviors, Honest first.
var Behaviors = []Behavior{
	Honest, Forge, Stale, Inflate, Equivocate, FalseCommit, WrongRecord,
	NotFound, WithholdValue, CorruptValue, Silent, Slow, Garbage, ForgeToClients,
	DropReads, DelayBelowHedge, DelayGradually, DelayBelowTimeout, DelayValues, DropValues,
	LargeValues, InflateSize, FloodPages, FalseFollowUps, FloodFollowUps,
	FloodDuplicates, FloodUnsolicited, FloodMaps, FloodKeyUpdates,
}

// ListBehaviors returns every behavior, with Honest first.
func ListBehaviors() []Behavior { return slices.Concat(Behaviors, BallotBehaviors) }

// claimsView reports whether the behavior replaces the replica's versions of a record with one of its own.
func (b Behavior) claimsView() bool {
	return slices.Contains([]Behavior{Forge, ForgeBase, Inflate, NotFound, WrongRecord, FalseCommit}, b)
}

// ParseBehavior returns the behavior with the given name.
func ParseBehavior(name string) (Behavior, error) {
	if !slices.Contains(ListBehaviors(), Behavior(name)) {
		return "", fmt.Errorf("behavior is %q, expected one of %v", name, ListBehaviors())
	}
	return Behavior(name), nil
}

// needsRestart reports whether the behavior leaves damage that outlasts it: acknowledged
// writes that were never stored, or connections with unanswered requests or partial frames.
func (b Behavior) needsRestart() bool {
	return slices.Contains([]Behavior{Stale, Silent, Slow, Garbage, DropReads, FloodKeyUpdates, IgnorePromises}, b)
}
