// Package ledger defines the formats in which import stores its own records.
//
// The records are gob streams, and gob matches fields by name. The types of this package are therefore frozen:
// renaming one of their fields would silently drop its stored value. The working types are converted to and from
// them, so they can change freely.
package ledger

// The types in this file serve the formats 2 to 6. A field that a format lacks decodes as zero.

// RunCount is the number of runs whose undo logs a shard keeps.
const RunCount = 10

// Header has the field that a source's state, a shard and a part of an undo log share in every format.
type Header struct {
	RunID int64
}

// Registry lists the sources.
type Registry struct {
	Sources []RegisteredSource
}

// RegisteredSource is an element of a Registry.
type RegisteredSource struct {
	Name              string
	BaseURL           string
	DefinesPatientIDs bool
	OwnsLegacyLists   bool
	Site              string // since format 4
}

// Source is the state of one source.
type Source struct {
	RunID              int64
	StartedAt          int64
	IsUnfinished       bool
	Shards             [512]byte
	LastSequence       int64
	LastRunNumber      int64
	PastExports        []PastExport
	Runs               []Run
	LastComplete       map[string]Export
	Problems           []Problem
	LegacyScan         uint8
	PartialBackupTimes []int64
	UntimedBefore      int64
	Coverage           map[string][]Period // since format 4
	HasCheckedBindings bool
	HasCoverage        bool  // since release 0.8.0
	FirstVersionedRun  int64 // release 0.6.0 lacks and drops it
	Evidence           Evidence
	Periods            map[string][]CoveredPeriod // since release 0.8.0
}

// PastExport identifies an export that a source has imported.
type PastExport struct {
	Fingerprint      uint64
	InputFingerprint uint64
	Export           Export
	RunNumber        int64
}

// Run is one import of a source.
type Run struct {
	Number           int64
	Export           Export
	CompleteTypes    []string
	ResolutionHash   uint64
	BaseURL          string
	PreviousBaseURL  string
	DependsOnOrder   bool
	ResolvesOrder    bool
	Finished         []Problem
	AwaitsUndo       bool
	FollowsLostRun   bool
	ChangesBindings  bool
	UndoneAfter      int64
	Coverage         map[string][]Period // since format 4
	FirstUndoneAfter int64               // release 0.6.0 lacks and drops it
	Evidence         Evidence
	Periods          map[string][]CoveredPeriod // since release 0.8.0
}

// Period is a span of time whose changes an export has.
type Period struct {
	Since         int64
	Until         int64
	SelectionHash uint64
}

// Problem is an open conflict of a whole source.
type Problem struct {
	Reason        string
	RunNumber     int64
	Export        Export
	Types         []string
	CompleteTypes []string
}

// Export is the evidence for the age of an export.
type Export struct {
	Time                   int64
	MinTime                int64
	ModifiedAt             int64
	Sequence               int64
	RivalModifiedAt        int64
	RivalDate              int64
	RivalSequence          int64
	UndatedRivalModifiedAt int64
}

// UndoLog locates the parts of one run's undo log in one shard.
type UndoLog struct {
	RunNumber   int64
	PartCount   int
	StoredCount int
}

// UndoPart is one record of an undo log.
type UndoPart struct {
	RunID     int64
	RunNumber int64
	Chunk     []byte
	IsLast    bool
}

// Shard holds the ledgers of many lists, by key.
type Shard struct {
	RunID    int64
	Ledgers  map[string]List
	UndoLogs [RunCount]UndoLog
	Bindings map[uint64]Binding
}

// List is the ledger of one list.
type List struct {
	Rows           map[string]row
	LastWriteID    int64
	Intents        []intent
	Conflicts      []conflict
	Accepted       []conflict
	AcceptingRuns  map[conflict]int64
	Truncated      Export
	Closed         []conflict
	CoverageStatus uint8 // since release 0.8.0
	CoverageFilter string

	// Only the formats 2 and 3 set the following; see upgrade.go.
	IsDisputed      bool
	ConfirmingRun   int64
	ClientPatients  []chartPatient
	IncomingPersons []person
}

type row struct {
	Statement       statement
	Unordered       []statement
	RunNumber       int64
	History         []revision
	ChangeRunNumber int64
	Edit            *digest
	Status          uint8

	// Only the formats 2 and 3 set the following; see upgrade.go.
	IsRetracted     bool
	Person          person
	IsWithheld      bool
	HasEndedDispute bool
	DisputeRun      int64
	OtherPatients   []chartPatient
	HasRejectedMove bool
	IsFound         bool
	IsLegacy        bool
}

type statement struct {
	State          resourceState
	Text           []byte
	IsContradicted bool
	Verdict        uint8
	Person         person
	IsKept         bool // release 0.6.0 lacks and drops it

	// Only the formats 2 and 3 set the following; see upgrade.go.
	IsRemapped       bool
	HidesOtherPerson bool
	TargetCharts     []string
}

type resourceState struct {
	Presence  uint8
	Digest    digest
	UpdatedAt int64
	Patient   uint64
	SameAs    uint64
	Export    Export

	VersionNumber uint64 // release 0.6.0 lacks and drops it
}

type digest struct {
	Content  [12]byte
	Meta     [4]byte
	Notation uint32
}

// person has the hashes of a Patient's members name and birthDate.
type person [2]uint64

type chartPatient struct {
	SourceURL     string
	Person        person
	Digest        digest
	ConfirmingRun int64
}

type revision struct {
	WriteID int64
	Base    digest
}

type intent struct {
	WriteID int64
	Slot    slot
	Bases   []base
}

type slot struct {
	Counter  uint64
	Origin   uint64
	Sequence uint64
	UnixNano int64
}

type base struct {
	Name      string
	Digest    digest
	IsWritten bool
}

type conflict struct {
	Key          string
	Resource     string
	Reason       string
	Digests      string
	Alternatives string
	Detail       string
}

// step is an element of an undo log.
type step struct {
	Key              string
	Name             string
	RunNumber        int64
	Row              *row
	Base             digest
	NextBase         digest
	IsRewritten      bool
	Text             []byte
	RemovedMembers   []byte
	EndedAcceptances map[conflict]int64 // added to format 4; a release that ignores it opens those conflicts again
	HasMergedNotes   bool               // added to format 4, together with the merge of notes

	// Only the formats 2 and 3 set the following; see upgrade.go.
	ReplacedValue []byte
	HasEmptyValue bool
	IsFirstWrite  bool
}
