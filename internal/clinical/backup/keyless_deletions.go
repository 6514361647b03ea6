package backup

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// keylessDeletionsKey is the key of the cluster's keylessDeletions.
const keylessDeletionsKey = bulk.StatePrefix + "keyless-deletions"

// keylessDeletions stand in for the restored tombstones that a cluster cannot store, because settle wrote them
// without knowing their keys. They are grouped by the ID of the cluster in which it did.
type keylessDeletions map[string]clusterDeletions

// clusterDeletions include their cluster's record ID secret, because a later restore may have only another cluster's secrets.
type clusterDeletions struct {
	Orders map[string]prefixOrders // by record ID
	// SealedSecret has its own encryption, because a gateway's callers can read the record but hold no secrets.
	SealedSecret []byte
	keyring      *envelope.Keyring // has that secret
}

// prefixOrders has a record's deletions by the --prefix of their restores, which its key must have. A whole restore's is empty.
type prefixOrders map[string]backupOrder

// backupOrder has what orders the copies of one record in several backups.
type backupOrder struct {
	ClusterID  string
	Epoch      uint64
	Slot       wire.Version `json:"-"` // zero in an ExportHistory
	BackupTime int64
	Writer     string // only for the restored tombstone
}

func (b *Backup) getOrder(record bulk.Record) backupOrder {
	return backupOrder{b.Summary.ClusterID, b.Summary.Epoch, record.Slot, b.Summary.StartedAt.UnixMicro(), record.Writer}
}

func (o backupOrder) getHeader() archive.Header {
	return archive.Header{ClusterID: o.ClusterID, Epoch: o.Epoch, StartedAt: time.UnixMicro(o.BackupTime)}
}

func (o backupOrder) newProvenance() provenance.Provenance {
	return provenance.Provenance{
		Origin:         provenance.Origin{BackupTime: o.BackupTime},
		BackupPosition: provenance.NewBackupPosition(o.ClusterID, o.Epoch, o.Slot),
	}
}

func (o backupOrder) isBefore(other backupOrder) bool {
	return o.newProvenance().CompareBackups(other.newProvenance()) < 0
}

// decodeKeylessDeletions needs the keyring of record's cluster. The result is nil if record is absent or deleted.
func decodeKeylessDeletions(record envelope.Plaintext, keyring *envelope.Keyring) (keylessDeletions, error) {
	deletions, _, err := bulk.DecodeState[keylessDeletions](record)
	if err != nil {
		return nil, err
	}
	for clusterID, group := range deletions {
		if group.keyring, err = keyring.OpenRecordIDSecret(group.SealedSecret); err != nil {
			return nil, err
		}
		deletions[clusterID] = group
	}
	return deletions, nil
}

func (c *Cluster) encodeKeylessDeletions(deletions keylessDeletions) (value []byte, err error) {
	var valueKeyID []byte
	if c.Store != nil {
		valueKeyID = c.Store.Map().ValueKeyID
	}
	sealed := keylessDeletions{}
	for clusterID, group := range deletions {
		if group.SealedSecret, err = c.Keyring.SealRecordIDSecret(valueKeyID, group.keyring); err != nil {
			return nil, err
		}
		sealed[clusterID] = group
	}
	return bulk.EncodeState(&sealed)
}

// deletion is one element of keylessDeletions.
type deletion struct {
	clusterID string
	keyring   *envelope.Keyring // of that cluster; has derived recordID
	recordID  string
	prefix    string
	order     backupOrder
}

// visitDeletions is an iter.Seq.
func (d keylessDeletions) visitDeletions(yield func(deletion) bool) {
	for clusterID, group := range d {
		for recordID, orders := range group.Orders {
			for prefix, order := range orders {
				if !yield(deletion{clusterID, group.keyring, recordID, prefix, order}) {
					return
				}
			}
		}
	}
}

// addDeletion keeps the later of two deletions with the same record ID and prefix.
func (d keylessDeletions) addDeletion(added deletion) {
	if _, exists := d[added.clusterID]; !exists {
		d[added.clusterID] = clusterDeletions{Orders: map[string]prefixOrders{}, keyring: added.keyring}
	}
	if orders := d[added.clusterID].Orders; orders[added.recordID] == nil {
		orders[added.recordID] = prefixOrders{added.prefix: added.order}
	} else if orders[added.recordID][added.prefix].isBefore(added.order) {
		orders[added.recordID][added.prefix] = added.order
	}
}

func (d keylessDeletions) removeKey(key string) {
	for _, group := range d {
		delete(group.Orders, group.keyring.GetRecordID(key).String())
	}
}

// mergeDeletions returns a union that shares no map with sets.
func mergeDeletions(sets ...keylessDeletions) keylessDeletions {
	union := keylessDeletions{}
	for _, deletions := range sets {
		for element := range deletions.visitDeletions {
			union.addDeletion(element)
		}
	}
	return union
}

// selectDeletions restricts d to options.Prefixes. Each of options.Keys has a record in the backup, and so no deletion.
func (d keylessDeletions) selectDeletions(options RestoreOptions) keylessDeletions {
	if !options.hasSelection() {
		return d
	}
	selected := keylessDeletions{}
	for element := range d.visitDeletions {
		for _, prefix := range options.Prefixes {
			if narrowed := element; strings.HasPrefix(prefix, element.prefix) || strings.HasPrefix(element.prefix, prefix) {
				narrowed.prefix = max(prefix, element.prefix) // the longer one
				selected.addDeletion(narrowed)
			}
		}
	}
	return selected
}

// listSettledDeletions returns the keyless tombstones that settle wrote in b's cluster.
func (b *Backup) listSettledDeletions() keylessDeletions {
	deletions := keylessDeletions{}
	for _, tombstone := range b.keylessTombstones {
		deletions.addDeletion(deletion{clusterID: b.Summary.ClusterID, keyring: b.keyring, recordID: tombstone.Key, order: b.getOrder(tombstone)})
	}
	return deletions
}

// listCarriedDeletions returns those of b.savedDeletions for which b has no record, as tombstones of b.
func (b *Backup) listCarriedDeletions(ctx context.Context) (keylessDeletions, error) {
	carried := keylessDeletions{}
	for element := range b.savedDeletions.visitDeletions {
		// Each has the lowest position, because it precedes every write of its record in b's cluster.
		element.order = backupOrder{ClusterID: b.Summary.ClusterID, Epoch: 1, BackupTime: b.Summary.StartedAt.UnixMicro(), Writer: element.order.Writer}
		carried.addDeletion(element)
	}
	if len(carried) == 0 {
		return nil, nil
	}
	_, err := b.VisitRecords(func(record bulk.Record) error {
		carried.removeKey(record.Key)
		return ctx.Err()
	})
	return carried, err
}

func (d keylessDeletions) isEqual(other keylessDeletions) bool {
	return maps.EqualFunc(d, other, func(a, b clusterDeletions) bool { return maps.EqualFunc(a.Orders, b.Orders, maps.Equal) })
}

// findDeletion returns the latest deletion of key.
func (d keylessDeletions) findDeletion(key string) (latest backupOrder, isDeleted bool) {
	for _, group := range d {
		for prefix, order := range group.Orders[group.keyring.GetRecordID(key).String()] {
			if strings.HasPrefix(key, prefix) && latest.isBefore(order) {
				latest, isDeleted = order, true
			}
		}
	}
	return latest, isDeleted
}

// mayDeleteRecord reports whether d may have a deletion of the record among ids, which keyring has derived from an unknown key.
// The IDs of a cluster with another record ID secret cannot be compared with them.
func (d keylessDeletions) mayDeleteRecord(keyring *envelope.Keyring, ids []wire.RecordID) bool {
	for _, group := range d {
		hasOtherSecret := group.keyring.GetRecordID(keylessDeletionsKey) != keyring.GetRecordID(keylessDeletionsKey)
		isDeleted := func(id wire.RecordID) bool { return group.Orders[id.String()] != nil }
		if hasOtherSecret && len(group.Orders) > 0 || slices.ContainsFunc(ids, isDeleted) {
			return true
		}
	}
	return false
}

// findLaterDeletion returns the deletion of record by a newer backup than source.
func (d keylessDeletions) findLaterDeletion(source *Backup, record bulk.Record) (backupOrder, bool) {
	order, isDeleted := d.findDeletion(record.Key)
	// Whatever the clocks showed, a backup that carries a deletion is newer than it.
	carried, _ := source.savedDeletions.findDeletion(record.Key)
	return order, isDeleted && order != carried && source.getOrder(record).isBefore(order)
}
