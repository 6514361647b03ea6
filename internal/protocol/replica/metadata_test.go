package replica

import (
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestMetadataSavesTheStateOfARecovery(t *testing.T) {
	for name, testCase := range map[string]struct {
		prepare  func(t *testing.T, f *fixture)
		hasField func(stored metadata) bool
	}{
		"RecoveryBoundary": {
			func(t *testing.T, f *fixture) { f.sendMap(signRecoveredMap(t, f.Map())) },
			func(stored metadata) bool { return stored.RecoveryBoundary.Epoch != 0 },
		},
		"Returned": {
			func(_ *testing.T, f *fixture) {
				f.call(newCommandRequest(&wire.MarkStaleDisk{BootID: f.getBootID()}))
			},
			func(stored metadata) bool { return len(stored.Returned) > 0 },
		},
		"Unreadable": {
			func(_ *testing.T, f *fixture) {
				f.getFS().SetUnreadableRange("000000000001.segment", 0, 1024)
				f.sendRead(pki.RoleRepair, newWrite(0, 1).record)
				f.getFS().SetUnreadableRange("000000000001.segment", 0, 0)
			},
			func(stored metadata) bool { return len(stored.Unreadable) > 0 },
		},
		"BeforeRepair": {
			func(_ *testing.T, f *fixture) {
				f.reopen()
				f.store(newWrite(1, 1))
			},
			func(stored metadata) bool { return stored.BeforeRepair != storedPosition{} },
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, newOptions(t))
			f.storeAndCommit(newWrite(0, 1))
			testCase.prepare(t, f)
			stored := f.decodeSavedMetadata()
			requireEqual(t, "presence of the field", testCase.hasField(stored), true)
			requireEqual(t, "format version", stored.FormatVersion, formatWithoutBallots)
		})
	}
}

func (f *fixture) decodeSavedMetadata() metadata {
	f.t.Helper()
	stored, err := decodeMetadata(f.log.Metadata(), f.options.ServerID)
	requireNoError(f.t, err)
	return stored
}
