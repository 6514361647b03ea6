package conditional

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestRefusedRequestTakesNoEffectInALaterCopy(t *testing.T) {
	knownbug.ExpectFailure(t, "writes-2", "the later copy wrote version", func(t *testing.T) {
		const requestID = 1 << 40
		env := &atomicRegisters{values: map[wire.RecordID]register.ReadResult{}}
		replaceExisting := func(current register.ReadResult, _ wire.Version) ([]byte, error) {
			if current.Version.IsZero() {
				return nil, ErrConflict
			}
			return []byte("value"), nil
		}
		if _, err := UpdateOnce(env, wire.RecordID{}, requestID, replaceExisting); !errors.Is(err, ErrConflict) {
			t.Fatalf("the first copy returned %v, expected %v", err, ErrConflict)
		}
		env.writeChain(t, 1, 0)
		if version, err := UpdateOnce(env, wire.RecordID{}, requestID, replaceExisting); err == nil {
			t.Errorf("the later copy wrote version %v", version)
		}
	})
}
