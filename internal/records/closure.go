package records

import (
	"context"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
	"pickett.example/maskstore/internal/util/sentinel"
)

// A closed record keeps its value, but only the administrator and bulk commands read it, and no client writes it.
// Its mark is an incomplete mark, which every earlier release preserves and reports.

// ErrClosed is maskstore.ErrClosed.
var ErrClosed = sentinel.New("the administrator has closed this chart, because it may have another person's data")

// closureOwner is no valid name of a source.
const closureOwner = "\xfeclosed"

// IsClosed reports whether the record has the mark of AddClosureMark.
func (r Record) IsClosed() bool {
	return r.IsIncomplete() && provenance.Decode(r.Plaintext).IsIncomplete(closureOwner)
}

// AddClosureMark returns plaintext as that of a closed record.
func AddClosureMark(plaintext envelope.Plaintext) envelope.Plaintext {
	var marks provenance.Provenance
	marks.SetIncomplete(closureOwner, true)
	return provenance.InheritMarks(plaintext, marks)
}

// checkOpen returns ErrClosed unless this host may show record, or its history, to a caller.
func (s *Store) checkOpen(record Record) error {
	if record.IsClosed() && s.coordinator.Identity().Role != pki.RoleAdmin {
		return ErrClosed
	}
	return nil
}

// ReadUnlessClosed is ReadWithLimit for a result that a caller of the client gets.
func (s *Store) ReadUnlessClosed(ctx context.Context, key string, limit *MemoryLimit) (Record, error) {
	record, err := s.ReadWithLimit(ctx, key, limit)
	if err := s.checkOpen(record); err != nil {
		return Record{}, err
	}
	return record, err
}
