package storage

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"pickett.example/maskstore/internal/wire"
)

// The Pebble keys. Integers are big-endian.
//
//	'c' record                        -> version, epoch
//	'm'                               -> format version, metadata
//	'v' record version epoch sequence -> value
//
// A value's Location holds the epoch as Segment and the sequence number as Offset.
const (
	commitPrefix        = 'c'
	metadataPrefix      = 'm'
	valuePrefix         = 'v'
	pebbleFormatVersion = 1

	recordBytes  = len(wire.RecordID{})
	versionBytes = 48
)

type pebbleEngine struct {
	database *pebble.DB
	logger   *pebbleLogger
	metadata []byte
	loss     error

	closeMutex sync.RWMutex // Pebble panics if it is read after Close
	isClosed   bool

	syncMutex sync.Mutex // keeps batches in order

	mutex    sync.Mutex // guards the fields below
	batch    *pebble.Batch
	sequence uint32
}

// OpenPebble opens or creates a Pebble engine in directory. A nil fileSystem is the operating system's.
// A directory that Pebble cannot read is renamed with the suffix ".corrupt", and Replay reports the loss.
func OpenPebble(fileSystem vfs.FS, directory string) (Engine, error) {
	if fileSystem == nil {
		fileSystem = vfs.Default
	}
	engine := &pebbleEngine{}
	err := engine.open(fileSystem, directory)
	if pebble.IsCorruptionError(err) {
		engine.loss = fmt.Errorf("%w: %w", ErrCorrupt, err)
		if err = fileSystem.RemoveAll(directory + ".corrupt"); err == nil {
			err = fileSystem.Rename(directory, directory+".corrupt")
		}
		if err == nil {
			err = engine.open(fileSystem, directory)
		}
	}
	if err != nil {
		return nil, err
	}
	return engine, nil
}

func (e *pebbleEngine) open(fileSystem vfs.FS, directory string) error {
	if err := fileSystem.MkdirAll(directory, os.FileMode(0o700)); err != nil {
		return err
	}
	e.logger, e.metadata = &pebbleLogger{}, nil
	database, err := pebble.Open(directory, newPebbleOptions(fileSystem, e.logger))
	if err != nil {
		return err
	}
	e.database = database
	// Reading every key here finds unreadable tables before Replay has passed on any entry.
	if err := errors.Join(e.loadMetadata(), e.scanEntries(e.advanceSequence)); err != nil {
		return errors.Join(err, database.Close())
	}
	e.batch = database.NewBatch()
	return nil
}

func newPebbleOptions(fileSystem vfs.FS, logger *pebbleLogger) *pebble.Options {
	options := &pebble.Options{
		FS:                 fileSystem,
		Logger:             logger,
		FormatMajorVersion: pebble.FormatValueSeparation,
		CacheSize:          96 << 20,
		MemTableSize:       16 << 20,
		EventListener:      &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: 10,
			RewriteMinimumAge: time.Minute, TargetGarbageRatio: 0.5,
		}
	}
	return options
}

func (e *pebbleEngine) advanceSequence(entry Entry) {
	e.sequence = max(e.sequence, entry.Location.Offset)
}

func (e *pebbleEngine) loadMetadata() error {
	stored, closer, err := e.database.Get([]byte{metadataPrefix})
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	defer closer.Close()
	if len(stored) < 1 || stored[0] != pebbleFormatVersion {
		return fmt.Errorf("unknown format version, expected %d", pebbleFormatVersion)
	}
	e.metadata = bytes.Clone(stored[1:])
	return nil
}

func (e *pebbleEngine) Metadata() []byte { return e.metadata }

func (e *pebbleEngine) Replay(apply func(Entry)) (Damage, error) {
	return Damage{Loss: e.loss}, e.scanEntries(apply)
}

func (e *pebbleEngine) scanEntries(apply func(Entry)) error {
	iterator, err := e.database.NewIter(nil)
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		key := iterator.Key()
		switch key[0] {
		case commitPrefix:
			value, err := iterator.ValueAndErr()
			if err != nil {
				return errors.Join(err, iterator.Close())
			}
			apply(Entry{
				Kind: KindCommit, Record: wire.RecordID(key[1:]),
				Version: decodeVersion(value), Epoch: binary.BigEndian.Uint64(value[versionBytes:]),
			})
		case valuePrefix:
			suffix, value := key[1+recordBytes+versionBytes:], iterator.LazyValue()
			apply(Entry{
				Kind: KindValue, Record: wire.RecordID(key[1:]),
				Version: decodeVersion(key[1+recordBytes:]), Epoch: uint64(binary.BigEndian.Uint32(suffix)),
				Location: Location{binary.BigEndian.Uint32(suffix), binary.BigEndian.Uint32(suffix[4:]), uint32(value.Len())},
			})
		}
	}
	return iterator.Close()
}

func (e *pebbleEngine) Start(metadata []byte) error { return e.SaveMetadata(metadata) }

func (e *pebbleEngine) SaveMetadata(metadata []byte) error {
	e.mutex.Lock()
	e.logger.recordFailure(e.batch.Set([]byte{metadataPrefix}, append([]byte{pebbleFormatVersion}, metadata...), nil))
	e.mutex.Unlock()
	return e.Sync()
}

func (e *pebbleEngine) Append(entry Entry, value []byte) Location {
	var key, commit [128]byte
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if entry.Kind != KindValue {
		stored := binary.BigEndian.AppendUint64(appendVersion(commit[:0], entry.Version), entry.Epoch)
		e.logger.recordFailure(e.batch.Set(append(append(key[:0], commitPrefix), entry.Record[:]...), stored, nil))
	}
	if entry.Kind == KindCommit {
		return Location{}
	}
	e.sequence++
	location := Location{uint32(entry.Epoch), e.sequence, uint32(len(value))}
	e.logger.recordFailure(e.batch.Set(appendValueKey(key[:0], entry.Record, entry.Version, location), value, nil))
	return location
}

func (e *pebbleEngine) Sync() error {
	e.syncMutex.Lock()
	defer e.syncMutex.Unlock()
	e.mutex.Lock()
	batch := e.batch
	e.batch = e.database.NewBatch()
	e.mutex.Unlock()
	defer batch.Close()
	if e.logger.failure.Load() == nil && !batch.Empty() {
		e.logger.recordFailure(batch.Commit(pebble.Sync))
	}
	if failure := e.logger.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (e *pebbleEngine) ReadValue(buffer *[]byte, record wire.RecordID, version wire.Version, location Location) ([]byte, error) {
	e.closeMutex.RLock()
	defer e.closeMutex.RUnlock()
	if e.isClosed {
		return nil, os.ErrClosed
	}
	*buffer = appendValueKey((*buffer)[:0], record, version, location)
	value, closer, err := e.database.Get(*buffer)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	defer closer.Close()
	*buffer = append((*buffer)[:0], value...)
	return *buffer, nil
}

func (e *pebbleEngine) Release(record wire.RecordID, version wire.Version, location Location) {
	var key [128]byte
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.logger.recordFailure(e.batch.Delete(appendValueKey(key[:0], record, version, location), nil))
}

func (e *pebbleEngine) Maintain() ([]Entry, error) { return nil, nil }

func (e *pebbleEngine) NeedsMaintenance() bool { return false }

func (e *pebbleEngine) Close() error {
	e.closeMutex.Lock()
	defer e.closeMutex.Unlock()
	e.isClosed = true
	return e.database.Close()
}

func appendValueKey(key []byte, record wire.RecordID, version wire.Version, location Location) []byte {
	key = appendVersion(append(append(key, valuePrefix), record[:]...), version)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(key, location.Segment), location.Offset)
}

func appendVersion(destination []byte, version wire.Version) []byte {
	destination = binary.BigEndian.AppendUint64(destination, version.Counter)
	destination = binary.BigEndian.AppendUint64(destination, uint64(version.UnixNano))
	return append(destination, version.Digest[:]...)
}

func decodeVersion(source []byte) wire.Version {
	return wire.Version{
		Counter:  binary.BigEndian.Uint64(source),
		UnixNano: int64(binary.BigEndian.Uint64(source[8:])),
		Digest:   [sha256.Size]byte(source[16:]),
	}
}

// pebbleLogger turns Pebble's fatal errors, which by default end the process, into a permanent failure.
type pebbleLogger struct{ failure atomic.Pointer[error] }

func (l *pebbleLogger) recordFailure(err error) {
	if err != nil {
		failure := err
		l.failure.CompareAndSwap(nil, &failure)
	}
}

func (l *pebbleLogger) Infof(string, ...any)  {}
func (l *pebbleLogger) Errorf(string, ...any) {}
func (l *pebbleLogger) Fatalf(format string, arguments ...any) {
	l.recordFailure(fmt.Errorf(format, arguments...))
}
