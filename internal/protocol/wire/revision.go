package wire

import (
	"fmt"
	"slices"
)

// Revision numbers the versions of the wire format. Each one only adds to its predecessor.
// An end closes a connection on a frame that it cannot decode, so it must get nothing of a later revision than its own.
type Revision uint8

// This release speaks the revisions from OldestRevision to NewestRevision.
const (
	OldestRevision Revision = 2
	NewestRevision Revision = 3
)

// GetProtocol returns the revision's ALPN name.
func (r Revision) GetProtocol() string { return fmt.Sprint("maskstore/", uint8(r)) }

// ListProtocols returns the ALPN names of this release, the newest first.
func ListProtocols() (protocols []string) {
	for revision := NewestRevision; revision >= OldestRevision; revision-- {
		protocols = append(protocols, revision.GetProtocol())
	}
	return protocols
}

// ParseProtocol returns the revision that has the ALPN name protocol, if this release speaks it.
func ParseProtocol(protocol string) (revision Revision, isKnown bool) {
	if index := slices.Index(ListProtocols(), protocol); index >= 0 {
		return NewestRevision - Revision(index), true
	}
	return 0, false
}

// GetRevision returns the oldest revision that has k.
func (k Kind) GetRevision() Revision {
	if k > KindFollowUp {
		return 3
	}
	return OldestRevision
}
