package conditional

import (
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// IsSlotUnused returns true only if no read of record that ended before the call returned a version in slot.
// A value reaches the record only after a complete write of the accepted register, whose slot never falls.
func IsSlotUnused(env Environment, record wire.RecordID, slot wire.Version) (bool, error) {
	_, acceptedRegister := getPair(slot)
	accepted, err := env.Read(acceptedRegister.getID(record), register.ReadOptions{IsRegular: true})
	return err == nil && getSlot(accepted.Version).Less(slot), err
}

// IsSlotPromised returns false only if slot is closed, or no value was proposed for it before the call.
// A complete promise precedes every proposal, whereas a read of the accepted register can miss an incomplete write.
func IsSlotPromised(env Environment, record wire.RecordID, slot wire.Version) (bool, error) {
	promiseRegister, _ := getPair(slot)
	promised, err := env.Read(promiseRegister.getID(record), register.ReadOptions{IsRegular: true})
	return err == nil && getSlot(promised.Version) == slot, err
}
