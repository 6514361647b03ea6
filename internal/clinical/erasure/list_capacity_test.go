package erasure

import (
	"encoding/base64"
	"math/rand/v2"
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// s3move-6: a restore into another cluster writes the whole list without its finish times.
func TestAcceptedListOfErasuresFitsWhileItIsUnfinished(t *testing.T) {
	random, keyBytes := rand.NewChaCha8([32]byte{}), make([]byte, 378)
	requested := bulk.Erasures{Keys: map[string]bulk.Erasure{}}
	for range 9000 {
		_, _ = random.Read(keyBytes) // It never fails.
		requested.Keys["d/"+base64.URLEncoding.EncodeToString(keyBytes)] = bulk.Erasure{StartedAt: 1799587190080869}
	}
	if err := checkListCapacity(bulk.Erasures{}, requested); err != nil {
		t.Fatal(err)
	}
	encoded, err := bulk.EncodeState(&requested)
	if err != nil {
		t.Fatal(err)
	}
	if len(encoded) > wire.MaxValueBytes {
		t.Errorf("the unfinished list has %d bytes, expected at most %d", len(encoded), wire.MaxValueBytes)
	}
	if decoded, _, err := bulk.DecodeState[bulk.Erasures](envelope.Plaintext{Key: bulk.ErasuresKey, Value: encoded}); err != nil || !decoded.Equal(requested) {
		t.Errorf("the decoded list has %d keys and the error %v, expected the %d encoded keys", len(decoded.Keys), err, len(requested.Keys))
	}
}
