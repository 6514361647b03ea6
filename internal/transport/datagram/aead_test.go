package datagram

import (
	"strings"
	"testing"
	"testing/cryptotest"
)

func TestRestoredRandomStateRepeatsNoNonce(t *testing.T) {
	nonces := map[string]bool{}
	padding := strings.Repeat("x", 2*MaxBytes) // three fragments
	for _, payload := range []string{"first", "other", padding + "first", padding + "other"} {
		cryptotest.SetGlobalRandom(t, 1)
		new(Sealer).SealMessage(NewCiphers(Keys{1}), Envelope{Type: TypeRequest, ID: NewMessageID()}, Header{}, []byte(payload), func(data []byte) {
			nonces[string(data[clearHeaderBytes:][:12])] = true
		})
	}
	if len(nonces) != 8 {
		t.Errorf("eight datagrams have %d distinct nonces, expected 8", len(nonces))
	}
}
