package datagram

import (
	"testing"
	"testing/cryptotest"
)

func TestRestoredRandomStateRepeatsNoNonce(t *testing.T) {
	nonces := map[string]bool{}
	for _, payload := range []string{"first", "other"} {
		cryptotest.SetGlobalRandom(t, 1)
		new(Sealer).SealMessage(NewCiphers(Keys{1}), Envelope{Type: TypeRequest, ID: NewMessageID()}, Header{}, []byte(payload), func(data []byte) {
			nonces[string(data[clearHeaderBytes:][:12])] = true
		})
	}
	if len(nonces) != 2 {
		t.Errorf("two payloads have %d distinct nonces, expected 2", len(nonces))
	}
}
