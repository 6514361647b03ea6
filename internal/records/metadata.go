package records

import (
	"cmp"
	"context"
	"sync"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// Metadata describes one version of a record. All of it but Version is encrypted
// together with the value, so a client learns it only by transferring that value once.
type Metadata struct {
	Version      wire.Version // NeverWritten instead of zero
	Exists       bool
	IsIncomplete bool
	Writer       string
	ValueBytes   int
	ListTypes    envelope.ListTypes // of a chart's Patient
	// Provenance is that of the envelope. Only ReadIfNeeded sets it, and only if it has read the value.
	Provenance string
}

// GetMetadata returns the description of r.
func (r Record) GetMetadata() Metadata {
	return Metadata{
		Version: cmp.Or(r.Version, NeverWritten), Exists: r.Exists(), IsIncomplete: r.IsIncomplete(),
		Writer: r.Writer, ValueBytes: len(r.Value), ListTypes: envelope.FindListTypes(r.Provenance),
	}
}

// ReadVersion returns the record's current version, or NeverWritten. It is as linearizable
// as Read, but transfers the value only if it has to complete another client's write.
func (s *Store) ReadVersion(ctx context.Context, key string, limit *MemoryLimit) (wire.Version, error) {
	id := s.keyring.GetRecordID(key)
	result, err := s.readWithinLimit(ctx, id, register.ReadOptions{OmitsValue: true}, limit)
	if err = cmp.Or(err, s.checkSuspension(ctx, id)); err != nil {
		return wire.Version{}, err
	}
	return cmp.Or(result.Version.ETag(), NeverWritten), nil
}

// ReadIfNeeded is ReadUnlessClosed for a caller that needs the value only if needsValue returns true for the current
// version. Otherwise it transfers and returns no value, provided that a recent call has returned the same version.
func (s *Store) ReadIfNeeded(
	ctx context.Context, key string, limit *MemoryLimit, needsValue func(Metadata) bool,
) (metadata Metadata, value []byte, err error) {
	id := s.keyring.GetRecordID(key)
	if known, isKnown := s.metadata.get(id); isKnown && !needsValue(known) {
		version, err := s.ReadVersion(ctx, key, limit)
		if err != nil {
			return Metadata{}, nil, err
		}
		if version == known.Version {
			return known, nil, nil
		}
	}
	record, err := s.ReadUnlessClosed(ctx, key, limit)
	if err != nil {
		return Metadata{}, nil, err
	}
	metadata = record.GetMetadata()
	s.metadata.set(id, metadata)
	metadata.Provenance = string(record.Provenance)
	return metadata, record.Value, nil
}

// NeedsNoValue is the argument of ReadIfNeeded for a caller that uses only the Metadata.
func NeedsNoValue(Metadata) bool { return false }

// metadataGenerationSize keeps a full metadataCache at about 7 MiB.
const metadataGenerationSize = 14_000

// metadataCache has the Metadata of at least the last metadataGenerationSize records that were read with a value. An entry
// can be outdated but never wrong, because a version contains the digest of the bytes from which its Metadata derives.
type metadataCache struct {
	mutex             sync.Mutex
	current, previous map[wire.RecordID]*Metadata
}

func (c *metadataCache) get(id wire.RecordID) (metadata Metadata, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := cmp.Or(c.current[id], c.previous[id])
	if entry == nil {
		return Metadata{}, false
	}
	c.addLocked(id, entry)
	return *entry, true
}

func (c *metadataCache) set(id wire.RecordID, metadata Metadata) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if metadata.ValueBytes == 0 { // An ordinary read costs no more than ReadVersion.
		delete(c.current, id)
		delete(c.previous, id)
		return
	}
	c.addLocked(id, &metadata)
}

func (c *metadataCache) addLocked(id wire.RecordID, entry *Metadata) {
	if c.current == nil || (len(c.current) >= metadataGenerationSize && c.current[id] == nil) {
		c.previous = c.current
		c.current = map[wire.RecordID]*Metadata{}
	}
	c.current[id] = entry
}
