package wire

import (
	"fmt"
	"slices"
)

// Revision numbers the versions of the wire format. Releases of one revision may add requests and optional
// request fields, because servers are upgraded first. A reply must stay decodable for every program of the revision.
type Revision uint8

// This release speaks the revisions from OldestRevision to NewestRevision.
const (
	OldestRevision Revision = 5
	NewestRevision Revision = 5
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

// maxReleaseBytes bounds ServerStatus.Release. Encoding truncates a longer one.
const maxReleaseBytes = 64

// codeTrailingFlag codes a last field that is absent if it is false.
func (c *codec) codeTrailingFlag(flag *bool) {
	if (c.isDecoding && len(c.buffer) == 0) || (!c.isDecoding && !*flag) {
		return
	}
	if c.codeBool(flag); !*flag {
		c.fail("trailing flag is present and false")
	}
}

// codeRelease codes a field of a Status reply that is absent if it is empty and the last.
func (c *codec) codeRelease(release *string, isLast bool) {
	if (c.isDecoding && len(c.buffer) == 0) || (!c.isDecoding && *release == "" && isLast) {
		return
	}
	text := []byte((*release)[:min(len(*release), maxReleaseBytes)])
	c.codeBytes(&text, maxReleaseBytes)
	if len(text) == 0 && len(c.buffer) == 0 {
		c.fail("release is present and empty")
	} else if c.isDecoding {
		*release = string(text)
	}
}
