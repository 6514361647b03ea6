package wire

// FirstTerm is the lowest term that a server reports, so every floor refuses the zero ballot.
const FirstTerm = 1

// TermState says what a server knows about the promises that it has made in one partition.
type TermState uint8

// Without a floor, a server answers Query, Prepare and Store with StatusNoFloor.
const (
	TermLost    TermState = iota // the disk is new or damaged, or the server is a new member, so its term proves nothing
	TermKept                     // the server has lost its promises, and has read its term from a disk that may be old
	TermFloored                  // the server has a floor above all promises that it has lost
)

var termStateNames = []string{"lost", "kept", "floored"}

func (s TermState) String() string { return getName(termStateNames, s) }

// PartitionTerm is the argument of an Advance or a SetFloor for one partition.
type PartitionTerm struct {
	Partition uint32
	Term      uint64
}

// ReportTermsRequest asks for the terms of partitions. Without any, the reply has only the server's counts.
type ReportTermsRequest struct {
	Partitions []uint32
}

// AdvanceRequest raises the term of each partition. The reply follows one fsync for all of them.
type AdvanceRequest struct {
	Terms []PartitionTerm
}

// SetFloorRequest raises the term of each partition durably, and then its floor to the ballot (term, 0, 0).
// Any BootID but the current one gets StatusStaleBootID.
type SetFloorRequest struct {
	BootID uint64 // as the agent has read it before it began to advance these terms
	Terms  []PartitionTerm
}

// ReinstateRequest undoes a MarkStaleDisk with IsIntact in those of Partitions whose reports still have IsUnchanged.
// They become recovering, with TermKept. Any BootID but the current one gets StatusStaleBootID.
type ReinstateRequest struct {
	BootID     uint64
	Partitions []uint32
}

// TermsReply answers a ReportTerms, an Advance, a SetFloor or a Reinstate with the state after that request.
type TermsReply struct {
	BootID uint64
	// ChangeCount rises with each change to any report. A poller needs no reports while it and BootID stay the same.
	ChangeCount    uint64
	FloorlessCount uint32       // the server's partitions that are not TermFloored
	PromiseCount   uint32       // the promises that take memory; see MaxPromiseCount
	Reports        []TermReport // one for each partition of the request, in order

	// The remaining fields are zero except in the reply to a ReportOpeningTerms.

	Directory     DirectoryNumber
	HasRaisedTerm bool // a complete partition has a higher term than at the opening
}

// DirectoryNumber orders the data directories of one server. It is zero while a directory has no number.
type DirectoryNumber struct {
	DirectoryID uint64
	// Number has a map's epoch in its high half. The low half counts the terms of the server's first partition in that map.
	Number uint64
}

const directoryEpochShift = 32

// NewDirectoryNumber numbers a directory that has a term termCount above the lowest of the map with epoch.
func NewDirectoryNumber(directoryID, epoch, termCount uint64) DirectoryNumber {
	return DirectoryNumber{DirectoryID: directoryID, Number: epoch<<directoryEpochShift | min(termCount, 1<<directoryEpochShift-1)}
}

// Epoch returns the epoch in which n was assigned.
func (n DirectoryNumber) Epoch() uint64 { return n.Number >> directoryEpochShift }

// TermReport describes one partition on one server.
type TermReport struct {
	State TermState
	Term  uint64 // durable
	Floor uint64 // the term of the floor, which is at most Term; 0 unless State is TermFloored
	// IsUnchanged says that the partition is active with a floor, or has lost nothing and still has the term with which
	// its directory was opened. With TermLost, it may be reinstated. It is false unless the request has AsksTermChanges.
	IsUnchanged bool
}

// IsReinstatable reports whether a ReinstateRequest would change the partition.
func (r TermReport) IsReinstatable() bool { return r.IsUnchanged && r.State == TermLost }

// unchangedFlag is added to the encoded State of a TermReport with IsUnchanged.
const unchangedFlag = TermFloored + 1

// MaxPromiseCount bounds a server's promises that are above both the floor and the committed version's ballot.
// A request that needs a further one gets StatusOverloaded. A higher floor frees them.
const MaxPromiseCount = 1_000_000

func (c *codec) codeTermsRequest(r *Request) {
	switch r.Kind {
	case KindReportTerms, KindReportOpeningTerms:
		c.codePartitions(&getControl(c, &r.ReportTerms).Partitions)
	case KindAdvance:
		c.codePartitionTerms(&getControl(c, &r.Advance).Terms)
	case KindSetFloor:
		request := getControl(c, &r.SetFloor)
		c.codeUint64(&request.BootID)
		c.codePartitionTerms(&request.Terms)
	case KindReinstate:
		request := getControl(c, &r.Reinstate)
		c.codeUint64(&request.BootID)
		c.codePartitions(&request.Partitions)
	}
}

func (c *codec) codePartitionTerms(terms *[]PartitionTerm) {
	codeLength(c, terms, 4+1, maxPartitionCount)
	for index := range *terms {
		c.codeUint32(&(*terms)[index].Partition)
		c.codeVarint(&(*terms)[index].Term)
	}
}

func (c *codec) codeTermsReply(r *TermsReply) {
	c.codeUint64(&r.BootID)
	c.codeUint64(&r.ChangeCount)
	c.codeUint32(&r.FloorlessCount)
	c.codeUint32(&r.PromiseCount)
	codeLength(c, &r.Reports, 3, maxPartitionCount)
	for index := range r.Reports {
		report := &r.Reports[index]
		state := report.State
		if report.IsUnchanged {
			state += unchangedFlag
		}
		if codeEnum(c, &state, unchangedFlag+TermFloored); c.isDecoding {
			report.State, report.IsUnchanged = state%unchangedFlag, state >= unchangedFlag
		}
		c.codeVarint(&report.Term)
		c.codeVarint(&report.Floor)
	}
}
