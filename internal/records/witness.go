package records

import (
	"context"

	"pickett.example/maskstore/internal/protocol/wire"
)

// Witness receives what the public client's results leave out: which tombstone a call found, and
// which version a failed write would have. With that, a history checker needs no search.
type Witness struct {
	Read   Record       // the last version that the call read
	Sealed wire.Version // the last version that it tried to write
}

type witnessKey struct{}

// WithWitness returns a context that makes one call fill in witness.
func WithWitness(ctx context.Context, witness *Witness) context.Context {
	return context.WithValue(ctx, witnessKey{}, witness)
}

func getWitness(ctx context.Context) *Witness {
	witness, _ := ctx.Value(witnessKey{}).(*Witness)
	return witness
}
