package erasure

import (
	"encoding/base64"
	"math/rand/v2"
	"testing"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/wire"
)

// A restore into another cluster writes the whole list without its finish times.
func TestAcceptedListOfErasuresFitsWhileItIsUnfinished(t *testing.T) {
	knownbug.ExpectFailure(t, "s3move-6", "the unfinished list has", func(t *testing.T) {
		random, keyBytes := rand.NewChaCha8([32]byte{}), make([]byte, 378)
		requested := bulk.Erasures{Keys: map[string]bulk.Erasure{}}
		for range 9000 {
			_, _ = random.Read(keyBytes) // It never fails.
			requested.Keys["d/"+base64.URLEncoding.EncodeToString(keyBytes)] = bulk.Erasure{StartedAt: 1799587190080869}
		}
		if checkListCapacity(bulk.Erasures{}, requested) != nil {
			return
		}
		encoded, err := bulk.EncodeState(&requested)
		if err != nil {
			t.Fatal(err)
		}
		if len(encoded) > wire.MaxValueBytes {
			t.Errorf("the unfinished list has %d bytes, expected at most %d or ErrListFull", len(encoded), wire.MaxValueBytes)
		}
	})
}
