package ledger

// Evidence is what exports have proven about a source's types. Only release 0.7.0 has written it.
type Evidence struct {
	Proofs []Proof
}

// Proof is an element of an Evidence.
type Proof struct {
	Types       [2]uint64
	ScopeHash   uint64 // 0 for a whole server
	Since       int64
	End         struct{ Time int64 }
	IsEmptyType bool
	Until       int64
}
