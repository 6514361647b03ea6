package ledger

// Evidence is what exports have proven about a source's types. Release 0.6.0 lacks and drops it.
type Evidence struct {
	IsRecorded    bool
	Proofs        []Proof
	Arrival       Arrival
	LegacyArrival Arrival
}

// Proof is an element of an Evidence.
type Proof struct {
	Types       [2]uint64
	ScopeHash   uint64
	Since       int64
	End         ProofEnd
	Complete    ProofEnd
	Members     ProofEnd
	Confirmed   ProofEnd
	LastPartial ProofEnd
	IsFinished  bool
	IsEmptyType bool

	IsActiveOnly    bool
	Until           int64
	UntilExportedAt int64
}

// ProofEnd is the newest of some exports.
type ProofEnd struct {
	Time       int64
	RunNumber  int64
	UndatedRun int64
}

// Arrival identifies an export of Patients.
type Arrival struct {
	RunNumber int64
	Time      int64
	ScopeHash uint64
}
