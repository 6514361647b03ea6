package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// The manifest lists the segments, so that a missing or shortened one is detected, and holds the caller's metadata.
//
//	format version(4) directory ID(8) generation(8) segment count(4) {segment(4) length(4)}... metadata checksum(4)
//
// Format 1 has no directory ID and no generation.
const (
	formatVersion = 2
	// unknownLength is the length of a segment that may still grow.
	unknownLength   = wire.UnknownLength
	temporarySuffix = ".new"
)

// manifestNames are the two copies. A change counts only once both have it, so either one suffices.
var manifestNames = [...]string{"MANIFEST", "MANIFEST.copy"}

type manifest struct {
	formatVersion uint32
	directoryID   uint64          // tells a copy from before the directory was last emptied
	generation    uint64          // counts the changes, which tells an older copy
	segments      []manifestEntry // ascending
	metadata      []byte
}

type manifestEntry struct{ number, length uint32 }

func encodeManifest(m manifest) []byte {
	data := byteOrder.AppendUint32(make([]byte, 0, 28+8*len(m.segments)+len(m.metadata)), formatVersion)
	data = byteOrder.AppendUint64(byteOrder.AppendUint64(data, m.directoryID), m.generation)
	return appendManifestBody(data, m)
}

// appendManifestBody appends the fields that every format has, from the segment count on.
func appendManifestBody(data []byte, m manifest) []byte {
	data = byteOrder.AppendUint32(data, uint32(len(m.segments)))
	for _, entry := range m.segments {
		data = byteOrder.AppendUint32(byteOrder.AppendUint32(data, entry.number), entry.length)
	}
	data = append(data, m.metadata...)
	return byteOrder.AppendUint32(data, computeChecksum(data))
}

func decodeManifest(data []byte) (decoded manifest, err error) {
	body := data[:max(len(data)-checksumBytes, 0)]
	if len(body) < 8 || byteOrder.Uint32(data[len(body):]) != computeChecksum(body) {
		return decoded, ErrCorrupt
	}
	switch decoded.formatVersion, body = byteOrder.Uint32(body), body[4:]; {
	case decoded.formatVersion == 1 || decoded.formatVersion == migratingFormatVersion:
		decoded.formatVersion = 1
	case decoded.formatVersion != formatVersion:
		return decoded, fmt.Errorf("format version is %d, expected 1 to %d", decoded.formatVersion, formatVersion)
	case len(body) < 20:
		return decoded, ErrCorrupt
	default:
		decoded.directoryID, decoded.generation, body = byteOrder.Uint64(body), byteOrder.Uint64(body[8:]), body[16:]
	}
	segmentCount, body := int(byteOrder.Uint32(body)), body[4:]
	if segmentCount > len(body)/8 {
		return decoded, ErrCorrupt
	}
	for range segmentCount {
		decoded.segments = append(decoded.segments, manifestEntry{byteOrder.Uint32(body), byteOrder.Uint32(body[4:])})
		body = body[8:]
	}
	decoded.metadata = body
	return decoded, nil
}

// readManifests returns the copies that are valid, after correctManifest if isCorrected.
func (l *Log) readManifests(isCorrected bool) (copies []manifest, err error) {
	for _, name := range manifestNames {
		data, _, err := readFile(l.fileSystem, name, new([]byte))
		if err != nil {
			return nil, err
		}
		if isCorrected {
			correctManifest(data)
		}
		if decoded, err := decodeManifest(data); err == nil {
			copies = append(copies, decoded)
		} else if !errors.Is(err, ErrCorrupt) {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	return copies, nil
}

// loadManifest selects the newest valid copy. It leaves l.manifest zero if there is none.
func (l *Log) loadManifest() error {
	copies, err := l.readManifests(false)
	if err == nil && len(copies) == 0 {
		err = l.checkDiskReadable()
	}
	if err == nil && len(copies) == 0 { // A correction can be wrong, so it never competes with an intact copy.
		copies, err = l.readManifests(true)
	}
	if err == nil && len(copies) == 0 && !l.options.ReplacesUnreadableManifest {
		err = l.checkManifestsReadable()
	}
	if err != nil {
		return err
	}
	var newest manifest
	if len(copies) > 0 {
		newest = slices.MaxFunc(copies, func(a, b manifest) int { return cmp.Compare(a.generation, b.generation) })
	}
	l.setManifest(newest)
	isForeign := func(m manifest) bool {
		return m.formatVersion > 1 && m.directoryID != newest.directoryID && !m.precedesIDChange(newest)
	}
	if slices.ContainsFunc(copies, isForeign) {
		l.recovery.loss = fmt.Errorf("%w: %s and %s belong to different directories", ErrCorrupt, manifestNames[0], manifestNames[1])
	}
	return nil
}

// precedesIDChange reports whether next is what ChangeDirectoryID makes of m. A crash between the two renames leaves both.
func (m manifest) precedesIDChange(next manifest) bool {
	return next.generation == m.generation+1 && slices.Equal(m.segments, next.segments) && bytes.Equal(m.metadata, next.metadata)
}

// setManifest requires that saved is durable.
func (l *Log) setManifest(saved manifest) {
	l.manifest = saved
	l.manifestPosition.Store(&Position{DirectoryID: saved.directoryID, Generation: saved.generation})
}

// findChangedManifest returns the name of a copy that differs from l.manifest, or "". The caller holds manifestMutex.
func (l *Log) findChangedManifest() string {
	expected, buffer := encodeManifest(l.manifest), new([]byte)
	for _, name := range manifestNames {
		// An error such as EMFILE says nothing about the file.
		if data, _, err := readFile(l.fileSystem, name, buffer); err == nil && !bytes.Equal(data, expected) {
			return name
		}
	}
	return ""
}

// Metadata returns, before Start, the bytes last passed to Start or SaveMetadata, or nil if there are none.
func (l *Log) Metadata() []byte { return l.manifest.metadata }

// SaveMetadata replaces the metadata atomically and durably. After ErrDiskFull nothing has changed, and the log remains usable.
func (l *Log) SaveMetadata(metadata []byte) error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	previous, staged := l.manifest.metadata, l.stagedMetadata
	l.manifest.metadata, l.stagedMetadata = metadata, nil
	err := l.saveSegments(*l.segments.Load())
	if err != nil {
		l.manifest.metadata, l.stagedMetadata = previous, staged
	}
	return err
}

// ChangeDirectoryID durably makes the log's positions incomparable with those of its copies. After an error the ID is unchanged.
func (l *Log) ChangeDirectoryID(id uint64) error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	previous := l.manifest.directoryID
	l.manifest.directoryID = id
	err := l.saveSegments(*l.segments.Load())
	if err != nil {
		l.manifest.directoryID = previous
	}
	return err
}

// StageMetadata writes nothing. It sets the metadata of the next manifest that the log saves by itself, at the latest before a compaction; nil keeps
// the saved metadata. It reports whether it has replaced staged metadata, in which case no manifest was saved since that call.
func (l *Log) StageMetadata(metadata []byte) (wasStaged bool) {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	wasStaged, l.stagedMetadata = l.stagedMetadata != nil, metadata
	return wasStaged
}

// SaveStagedMetadata saves a manifest if metadata is staged. After ErrDiskFull it stays staged, and the log remains usable.
func (l *Log) SaveStagedMetadata() error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	return l.saveStagedMetadata()
}

func (l *Log) saveStagedMetadata() error {
	if l.stagedMetadata == nil {
		return nil
	}
	return l.saveSegments(*l.segments.Load())
}

// saveSegments replaces the manifest, and then the list in memory. The caller holds manifestMutex.
func (l *Log) saveSegments(segments []*segment) error {
	if err := l.getFailure(); err != nil {
		return err
	}
	next := manifest{formatVersion, l.manifest.directoryID, l.manifest.generation + 1, make([]manifestEntry, len(segments)), l.manifest.metadata}
	if l.stagedMetadata != nil {
		next.metadata = l.stagedMetadata
	}
	for index, s := range segments {
		next.segments[index] = manifestEntry{s.number, unknownLength}
		if s.isSealed {
			next.segments[index].length = cmp.Or(s.lengthWithTail, s.length.Load())
		}
	}
	if err := l.writeManifest(encodeManifest(next)); err != nil {
		return l.recordFailure(err)
	}
	l.setManifest(next)
	l.stagedMetadata = nil
	l.segments.Store(&segments)
	return nil
}

// writeManifest writes both copies before it renames either, so that a full disk cannot leave them different.
func (l *Log) writeManifest(encoded []byte) error {
	if l.head != nil {
		if err := l.head.verifyLink(); err != nil {
			return err // The directory may be another one by now.
		}
	}
	for _, name := range manifestNames {
		file, err := createFile(l.fileSystem, name+temporarySuffix, encoded)
		if err == nil {
			err = file.Close()
		}
		if err != nil {
			return err
		}
	}
	for _, name := range manifestNames {
		if err := l.fileSystem.Rename(name+temporarySuffix, name); err != nil {
			return err
		}
	}
	l.reserveManifestFiles()
	return l.fileSystem.SyncDirectory()
}

// reserveManifestFiles creates the temporary files of the next writeManifest, which then needs no free inode. VerifyFiles retries after a failure.
func (l *Log) reserveManifestFiles() {
	for _, name := range manifestNames {
		if file, err := openOrCreateFile(l.fileSystem, name+temporarySuffix); err == nil {
			_ = file.Close()
		}
	}
}
