package bulk

import (
	"maps"
	"time"

	"pickett.example/maskstore/internal/admin/bulk/backup"
	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/admin/bulk/plan"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/wire"
)

// keylessDeletionsKey is the key of the cluster's keylessDeletions.
const keylessDeletionsKey = plan.StatePrefix + "keyless-deletions"

// keylessDeletions stand in for the restored tombstones that a cluster cannot store, because settle wrote them
// without knowing their keys. They are grouped by the ID of the cluster in which it did.
type keylessDeletions map[string]clusterDeletions

// clusterDeletions include their cluster's record ID secret, because a later restore may have only another cluster's secrets.
type clusterDeletions struct {
	Orders map[string]backupOrder // by record ID
	// SealedSecret has its own encryption, because a gateway's callers can read the record but hold no secrets.
	SealedSecret []byte
	keyring      *envelope.Keyring // has that secret
}

// backupOrder has what orders the copies of one record in several backups.
type backupOrder struct {
	ClusterID  string
	Epoch      uint64
	Slot       wire.Version
	BackupTime int64
	Writer     string // only for the restored tombstone
}

func (b *Backup) getOrder(record backup.Record) backupOrder {
	return backupOrder{b.Summary.ClusterID, b.Summary.Epoch, record.Slot, b.Summary.StartedAt.UnixMicro(), record.Writer}
}

func (o backupOrder) getHeader() backup.Header {
	return backup.Header{ClusterID: o.ClusterID, Epoch: o.Epoch, StartedAt: time.UnixMicro(o.BackupTime)}
}

func (o backupOrder) newProvenance() (provenance merge.Provenance) {
	provenance.BackupTime, provenance.BackupPosition = o.BackupTime, merge.NewBackupPosition(o.ClusterID, o.Epoch, o.Slot)
	return provenance
}

func (o backupOrder) isBefore(other backupOrder) bool {
	return o.newProvenance().CompareBackups(other.newProvenance()) < 0
}

// decodeKeylessDeletions needs the keyring of record's cluster. The result is nil if record is absent or deleted.
func decodeKeylessDeletions(record envelope.Plaintext, keyring *envelope.Keyring) (keylessDeletions, error) {
	deletions, _, err := decodeState[keylessDeletions](record)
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
	if c.store != nil {
		valueKeyID = c.store.Map().ValueKeyID
	}
	sealed := keylessDeletions{}
	for clusterID, group := range deletions {
		if group.SealedSecret, err = c.keyring.SealRecordIDSecret(valueKeyID, group.keyring); err != nil {
			return nil, err
		}
		sealed[clusterID] = group
	}
	return encodeState(sealed)
}

// addDeletion keeps the later of two deletions of recordID, which keyring has derived.
func (d keylessDeletions) addDeletion(keyring *envelope.Keyring, recordID string, order backupOrder) {
	if _, exists := d[order.ClusterID]; !exists {
		d[order.ClusterID] = clusterDeletions{Orders: map[string]backupOrder{}, keyring: keyring}
	}
	if orders := d[order.ClusterID].Orders; orders[recordID].isBefore(order) {
		orders[recordID] = order
	}
}

// mergeDeletions returns a union that shares no map with sets.
func mergeDeletions(sets ...keylessDeletions) keylessDeletions {
	union := keylessDeletions{}
	for _, deletions := range sets {
		for _, group := range deletions {
			for recordID, order := range group.Orders {
				union.addDeletion(group.keyring, recordID, order)
			}
		}
	}
	return union
}

// listDeletions returns b's own keyless tombstones, and those that restores have brought into its cluster.
func (b *Backup) listDeletions() keylessDeletions {
	deletions := mergeDeletions(b.savedDeletions)
	for _, tombstone := range b.keylessTombstones {
		deletions.addDeletion(b.keyring, tombstone.Key, b.getOrder(tombstone))
	}
	return deletions
}

func (d keylessDeletions) isEqual(other keylessDeletions) bool {
	return maps.EqualFunc(d, other, func(a, b clusterDeletions) bool { return maps.Equal(a.Orders, b.Orders) })
}

// findDeletion returns the latest deletion of key.
func (d keylessDeletions) findDeletion(key string) (latest backupOrder, isDeleted bool) {
	for _, group := range d {
		if order, exists := group.Orders[group.keyring.GetRecordID(key).String()]; exists && latest.isBefore(order) {
			latest, isDeleted = order, true
		}
	}
	return latest, isDeleted
}

// findLaterDeletion returns the deletion of record by a newer backup than source.
func (d keylessDeletions) findLaterDeletion(source *Backup, record backup.Record) (deletion backupOrder, isDeleted bool) {
	deletion, isDeleted = d.findDeletion(record.Key)
	// Whatever the clocks showed, a backup that carries a deletion is newer than it.
	carried, _ := source.savedDeletions.findDeletion(record.Key)
	return deletion, isDeleted && deletion != carried && source.getOrder(record).isBefore(deletion)
}
