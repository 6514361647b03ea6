package acceptor

import "pickett.example/maskstore/internal/protocol/wire"

// Holding says how a server holds one version, which may be pending, committed or superseded.
type Holding uint8

// A Store takes a version from HoldingNone to HoldingUnsynced, its fsync to HoldingDurable, and a Commit to
// HoldingCommitted. A restart takes a pending version to HoldingReplayed, which only a Commit ends.
const (
	HoldingNone Holding = iota
	HoldingUnsynced
	HoldingDurable
	// HoldingReplayed means that the version was pending at the server's start. A crash can undo a removal, so the
	// server may have excluded this version in the reply to a Prepare. It must never count as its holder again.
	HoldingReplayed
	HoldingCommitted // now or earlier
)

// CountsTowardQuorum reports whether the server may acknowledge the version, and list it without a mark.
func (h Holding) CountsTowardQuorum() bool { return h == HoldingDurable || h == HoldingCommitted }

// IsCoveredByCommit reports whether a server that has committed the version committed counts as having committed
// version too. A commit in a higher ballot proves nothing, because that ballot's writer may have excluded version.
func IsCoveredByCommit(version, committed *wire.Version) bool {
	return version.RecordBallot == committed.RecordBallot && wire.CompareVersions(version, committed) <= 0
}

// RevertsETag reports whether version would replace committed with an earlier value. No client writes
// such a version, but a breached agent could build one from an old ciphertext, which clients would accept.
func RevertsETag(version, committed *wire.Version) bool {
	return wire.CompareVersions(version, committed) > 0 && version.ETag().Less(committed.ETag())
}

// Verdict is a server's decision about a Store.
type Verdict uint8

// The results of JudgeStore.
const (
	VerdictRefuse      Verdict = iota // keep nothing, and reply with wire.StatusPreempted
	VerdictAcknowledge                // reply at once
	VerdictAwaitSync                  // reply after the fsync of an earlier Store of the version
	VerdictAdmit                      // add a pending version, call RecordAdmission, and reply after its fsync
)

// JudgeStore decides a Store of version, given how the server holds that version, and the record's promise.
func JudgeStore(version, committed *wire.Version, holding Holding, promise wire.RecordBallot) Verdict {
	switch {
	case holding.CountsTowardQuorum(), IsCoveredByCommit(version, committed):
		return VerdictAcknowledge
	case holding == HoldingUnsynced:
		return VerdictAwaitSync
	case holding == HoldingReplayed, wire.CompareVersions(version, committed) <= 0:
		return VerdictRefuse
	case version.RecordBallot.Less(promise):
		return VerdictRefuse
	default:
		return VerdictAdmit
	}
}

// JudgeInstall decides an Install. Its version is stable, so no promise can have excluded it.
func JudgeInstall(version, committed *wire.Version, holding Holding) Verdict {
	switch {
	case wire.CompareVersions(version, committed) <= 0:
		return VerdictAcknowledge
	case holding == HoldingNone:
		return VerdictAdmit
	case holding == HoldingUnsynced:
		return VerdictAwaitSync
	default:
		return VerdictAcknowledge
	}
}
