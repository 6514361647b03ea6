package backup

import (
	"encoding/gob"

	"pickett.example/maskstore/internal/clinical/fhirimport/ledger"
	"pickett.example/maskstore/internal/protocol/wire"
)

// The types in this file are the stored form of keylessDeletions. They are frozen, because gob matches fields by name.

type storedDeletions struct {
	Orders       map[string]map[string]storedOrder
	SealedSecret []byte
}

type storedOrder struct {
	ClusterID  string
	Epoch      uint64
	Slot       storedSlot
	BackupTime int64
	Writer     string
}

// storedSlot has the fields of a version that a backup has.
type storedSlot struct {
	Counter  uint64
	UnixNano int64
	Origin   uint64
	Sequence uint64
}

func encodeOrder(order backupOrder) storedOrder {
	slot := order.Slot
	return storedOrder{
		ClusterID:  order.ClusterID,
		Epoch:      order.Epoch,
		Slot:       storedSlot{Counter: slot.Counter, UnixNano: slot.UnixNano, Origin: slot.Origin, Sequence: slot.Sequence},
		BackupTime: order.BackupTime,
		Writer:     order.Writer,
	}
}

func decodeOrder(order storedOrder) backupOrder {
	slot := order.Slot
	return backupOrder{
		ClusterID:  order.ClusterID,
		Epoch:      order.Epoch,
		Slot:       wire.Version{Counter: slot.Counter, UnixNano: slot.UnixNano, Origin: slot.Origin, Sequence: slot.Sequence},
		BackupTime: order.BackupTime,
		Writer:     order.Writer,
	}
}

func (d *keylessDeletions) ConvertToStored() any {
	encodeOrders := func(orders prefixOrders) map[string]storedOrder { return ledger.ConvertValues(orders, encodeOrder) }
	return ledger.ConvertValues(*d, func(group clusterDeletions) storedDeletions {
		return storedDeletions{Orders: ledger.ConvertValues(group.Orders, encodeOrders), SealedSecret: group.SealedSecret}
	})
}

func (d *keylessDeletions) DecodeStored(_ byte, decoder *gob.Decoder) error {
	decodeOrders := func(orders map[string]storedOrder) prefixOrders { return ledger.ConvertValues(orders, decodeOrder) }
	var stored map[string]storedDeletions
	err := decoder.Decode(&stored)
	*d = ledger.ConvertValues(stored, func(group storedDeletions) clusterDeletions {
		return clusterDeletions{Orders: ledger.ConvertValues(group.Orders, decodeOrders), SealedSecret: group.SealedSecret}
	})
	return err
}
