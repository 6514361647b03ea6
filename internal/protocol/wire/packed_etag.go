package wire

// PackedETag is the layout of an ETag inside values that encoding/binary writes. Stored data has it, so it is frozen.
type PackedETag struct {
	Counter  uint64
	UnixNano int64
	Sequence uint64
	Digest   [32]byte
	Origin   uint64
	Ballot   [16]byte
}

// PackETag returns the ETag of v.
func (v Version) PackETag() PackedETag {
	return PackedETag{v.Counter, v.UnixNano, v.Sequence, v.Digest, v.Origin, v.Ballot}
}

// Unpack is the inverse of Version.PackETag.
func (e PackedETag) Unpack() Version {
	return Version{
		Counter: e.Counter, UnixNano: e.UnixNano, Sequence: e.Sequence, Digest: e.Digest, Origin: e.Origin, Ballot: e.Ballot,
	}
}
