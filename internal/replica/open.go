package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/storage"
	"pickett.example/maskstore/internal/wire"
)

// Open loads a data directory, or creates it. Every partition starts as recovering,
// or as incomplete if its data is missing or corrupt.
func Open(options Options) (*Replica, error) { return openReplica(options, false) }

// Format creates the data directory of a server in a new cluster: empty, and yet complete.
// Using it for a server of an existing cluster could lose acknowledged writes.
func Format(options Options) error {
	r, err := openReplica(options, true)
	if err != nil {
		return err
	}
	return r.Close()
}

func openReplica(options Options, isNewCluster bool) (*Replica, error) {
	options.applyDefaults()
	if options.ServerID == "" || options.BootstrapMap == nil || options.FS == storage.DirectoryFS("") {
		return nil, errors.New("replica options ServerID, Directory and BootstrapMap are required")
	}
	log, err := storage.OpenLog(options.FS, options.SegmentBytes)
	if err != nil {
		return nil, fmt.Errorf("data directory %s: %w", options.Directory, err)
	}
	r := &Replica{
		options:    options,
		log:        log,
		partitions: make([]partition, options.BootstrapMap.PartitionCount),
		retention:  retention{log: log, duration: options.Retention, maxBytes: options.MaxRetainedBytes},
		deletedAt:  map[uint32]uint64{},
	}
	if err := r.loadState(isNewCluster); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", options.Directory, err), log.Close())
	}
	return r, nil
}

func (r *Replica) loadState(isNewCluster bool) error {
	if isNewCluster && r.log.Metadata() != nil {
		return errors.New("it is already formatted")
	}
	r.bootID.Store(r.options.Random())
	// A random start lets the scrub reach every partition even if the server restarts often.
	r.maintenance.nextScrubPartition = int(r.bootID.Load() % uint64(len(r.partitions)))
	if err := r.loadMetadata(isNewCluster); err != nil {
		return err
	}
	damage, err := r.log.Replay(r.replayEntry)
	if err != nil {
		return err
	}
	r.verifyIndex(damage)
	if err := r.log.Start(r.encodeMetadata(r.Map(), r.Revocations())); err != nil {
		return err
	}
	return r.installMap(r.options.BootstrapMap)
}

func (r *Replica) loadMetadata(isNewCluster bool) (err error) {
	var stored metadata
	if encoded := r.log.Metadata(); encoded != nil {
		if stored, err = decodeMetadata(encoded, r.options.ServerID); err != nil {
			return err
		}
	}
	if err := r.loadSignedState(stored); err != nil {
		return err
	}
	for index := range r.partitions {
		r.partitions[index].state = wire.StateIncomplete
	}
	members := r.Map().GetPartitionsOf(r.options.ServerID)
	r.members.Store(&members)
	for _, index := range members {
		p := &r.partitions[index]
		p.isMember = true
		if isNewCluster || stored.isComplete(int(index)) {
			p.state = wire.StateRecovering
		}
	}
	for _, undecided := range stored.Undecided {
		record := wire.RecordID(undecided.Record)
		p := r.getPartition(record)
		if p.undecided == nil {
			p.undecided = map[wire.RecordID]wire.State{}
		}
		p.undecided[record] = undecided.State
	}
	if stored.DeletedAt != nil {
		r.deletedAt = stored.DeletedAt
	}
	return nil
}

// loadSignedState selects the stored map, even if the bootstrap map is newer, and the newer revocation list.
func (r *Replica) loadSignedState(stored metadata) (err error) {
	clusterMap, revocations := r.options.BootstrapMap, r.options.BootstrapRevocations
	if stored.SignedMap != nil && !bytes.Equal(stored.SignedMap, clusterMap.Signed()) {
		if clusterMap, err = r.parseMap(stored.SignedMap); err != nil {
			return fmt.Errorf("stored map: %w", err)
		}
	}
	if stored.SignedRevocations != nil {
		parsed, err := cluster.ParseRevocations(stored.SignedRevocations, r.options.PublicKey)
		if err != nil {
			return fmt.Errorf("stored revocation list: %w", err)
		}
		if parsed.Version >= revocations.GetVersion() {
			revocations = parsed
		}
	}
	r.clusterMap.Store(clusterMap)
	r.revocations.Store(revocations)
	return nil
}

// replayEntry adds an entry to the index, but not to the summary. Compaction reorders entries,
// so a commit may precede its value: the committed location is then zero until the value follows.
func (r *Replica) replayEntry(entry storage.Entry) {
	partitionIndex := r.Map().GetPartition(entry.Record)
	p, record := &r.partitions[partitionIndex], entry.Record
	committed, pending := p.committed[record], p.pending[record]
	stored := storedVersion{version: entry.Version}
	if entry.Kind != storage.KindCommit {
		stored.location = entry.Location
	}
	order := entry.Version.Compare(committed.version)
	if order < 0 || entry.Epoch < r.deletedAt[partitionIndex] {
		r.log.Release(stored.location)
		return
	}
	if order == 0 {
		p.committed[record] = r.selectCopy(committed, stored)
		return
	}
	index, found := findPending(pending, entry.Version)
	if found {
		stored = r.selectCopy(pending[index].storedVersion, stored)
		pending = slices.Delete(pending, index, index+1)
	}
	if entry.Kind == storage.KindValue {
		pending = slices.Insert(pending, index, pendingVersion{storedVersion: stored, isDurable: true})
	} else {
		r.log.Release(committed.location)
		for _, lower := range pending[:index] {
			r.log.Release(lower.location)
		}
		committed, pending = stored, pending[index:]
	}
	p.setCommitted(record, committed)
	p.setPending(record, pending)
}

// selectCopy keeps the later of two copies of a version, which may replace a corrupt one.
func (r *Replica) selectCopy(earlier, later storedVersion) storedVersion {
	if later.location.IsZero() {
		return earlier
	}
	r.log.Release(earlier.location)
	return later
}

// verifyIndex builds the summaries and discards the corrupt versions. It reads every value of an
// incomplete partition, because Replay may have restored a version that was discarded before the restart.
func (r *Replica) verifyIndex(damage storage.Damage) {
	if damage.Loss != nil {
		r.options.Logger.Error("stored entries are lost; every partition is incomplete until it is repaired", "error", damage.Loss)
	}
	for _, entry := range damage.Values {
		if p := r.getPartition(entry.Record); p.holdsValue(entry.Record, storedVersion{entry.Version, entry.Location}) {
			p.state = wire.StateIncomplete
		}
	}
	var buffer []byte
	for index := range r.partitions {
		p := &r.partitions[index]
		if lacksValue := p.buildSummary(); lacksValue || damage.Loss != nil {
			p.state = wire.StateIncomplete
		}
		if p.state != wire.StateIncomplete || len(p.committed) == 0 {
			continue
		}
		for _, stored := range p.listVersions() {
			if _, err := r.log.ReadValue(&buffer, stored.location); err != nil {
				r.removeCorruptVersion(stored, err)
				r.log.Release(stored.location)
			}
		}
	}
}

// buildSummary reports whether a committed version lacks its value.
func (p *partition) buildSummary() (lacksValue bool) {
	for record, committed := range p.committed {
		p.addToSummary(record, committed, true)
		lacksValue = lacksValue || !committed.version.IsZero() && committed.location.IsZero()
	}
	for record, versions := range p.pending {
		for _, pending := range versions {
			p.addToSummary(record, pending.storedVersion, false)
		}
	}
	return lacksValue
}
