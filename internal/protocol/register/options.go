package register

import (
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// PrepareOptions are the arguments of a Prepare.
type PrepareOptions struct {
	// Minimum is the lowest ballot that a member may promise. Its nonce must not be 0.
	Minimum wire.RecordBallot
	// AllowsShared sends a Query, which yields a shared ballot unless the record has a request table.
	AllowsShared bool
	// NeedsValue requests the value of the base. Its request table is always requested.
	NeedsValue bool
	// MaxValueBytes is the field of the same name in ReadOptions.
	MaxValueBytes int
	// ConfirmsBase spends up to one more round on showing that the base is stable.
	ConfirmsBase bool
	// StoredBytes is the size of the value that the caller will store, as far as it is known.
	// A member that lacks the space does not count, because a Store on too few members would block reads.
	StoredBytes int
	// IsBlind marks the Prepares of an unconditional write.
	IsBlind bool
	// AsksClocks requests PrepareResult.Clocks and HeldSerial.
	AsksClocks bool
	// AbsenceQueries requests PrepareResult.AbsentSerial, with AsksClocks.
	AbsenceQueries []wire.ChunkQuery
	// EndsAtDecline ends a Prepare that can no longer succeed after 2b+2 replies, and not q. It must not be set with AllowsShared.
	EndsAtDecline bool
	// IsPruned says that a read has just completed, so the result never has NeedsPruning.
	IsPruned bool
	// FailureCount is the number of the call's failed attempts. It lengthens the wait for slow members.
	FailureCount int

	// TicketID and MinTurn are copied into the requests, for the record's queue of writers.
	TicketID uint64
	MinTurn  time.Duration
}

// PrepareResult is the outcome of a Prepare.
type PrepareResult struct {
	// IsPromised means that the caller may send one version in Ballot.
	IsPromised bool
	Ballot     wire.RecordBallot
	// HighestRound is the argument for StoreOptions.HighestRound.
	HighestRound uint64
	// MaxStoredBytes is the size of the largest value and table for which a write quorum has space.
	MaxStoredBytes int

	// Base has a version, value and table only if Ballot is exclusive. No version between that one and
	// Ballot is ever chosen. The other fields of Base are always set, as in the result of a read.
	Base ReadResult
	// IsBaseStable means that a read could have returned Base.
	IsBaseStable bool

	// Counter, with AllowsShared, is the highest counter in use. It is at least that of every chosen version.
	Counter uint64
	// StoreDelay, in a shared ballot, is how long the caller should wait between sealing its value and the Store.
	StoreDelay time.Duration
	// HasReaders is the argument for StoreOptions.HasReaders. A correct member has reported it.
	HasReaders bool
	// NeedsPruning means that the record has too many pending versions. The caller completes
	// a read with AlwaysCommits, and prepares again with IsPruned.
	NeedsPruning bool

	// Erasure, unless nil, is the record's erasure, which may not be stable yet. IsPromised is then false.
	Erasure *wire.Version
	// Contention is set unless IsPromised.
	Contention Contention
	// IsDeclined means that some member's queue has declined the request, and that IsPromised is false.
	IsDeclined bool
	// Committed is the (b+1)th highest position of the committed versions in the replies.
	Committed wire.Position
	// Clocks has each member's reading during the Prepare, which is zero if it has sent none.
	Clocks []wire.Clocks
	// HeldSerial is the (b+1)th highest wire.Reply.HeldSerial. Here wire.WholeTableHeld stands for the table of Base.
	HeldSerial uint64
	// AbsentSerial is the (b+1)th highest wire.Reply.AbsentSerial.
	AbsentSerial uint64
	// VouchCount is b+1.
	VouchCount int
}

// StoreOptions are the arguments of a Store.
type StoreOptions struct {
	Version      wire.Version
	Value, Table []byte
	// HighestRound makes each member that admits Version raise its promise to that round, so that their next promises agree.
	HighestRound uint64
	// IsNew promises that no host has sent Version. Readers can then count its holders without knowing their inspections.
	IsNew bool
	// HasReaders makes the first copies of a small value arrive together, by Plan.StoreOffsets.
	HasReaders bool
	// KeepsTurn is copied into the requests. The caller may then send a higher version in the ballot once this one is chosen.
	KeepsTurn bool
	// IsReplaced only shows Value to a write quorum, which keeps nothing. Another write has replaced it already.
	IsReplaced bool
	// IsOriginal says that the caller has encrypted Value. The servers' journals then name it as the writer.
	IsOriginal bool
	// Epoch, unless 0, is that of the reply from which Version derives. The driver fails the Store in a later generation.
	Epoch uint64
	// FailureCount is the field of the same name in PrepareOptions.
	FailureCount int
}

// StoreResult is the outcome of a Store.
type StoreResult struct {
	// IsStored means that the version is chosen. Otherwise members have refused it, but it may still take effect.
	IsStored bool
	// Contention is set unless IsStored.
	Contention Contention
	Rounds     int
}
