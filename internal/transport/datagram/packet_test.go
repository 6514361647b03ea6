package datagram

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var (
	testKeys    = Keys{0: 1, keyBytes: 2}
	testCiphers = NewCiphers(testKeys)
	testHeader  = Header{Time: time.Hour, Transmission: 2}
)

func sealPayload(envelope Envelope, payload []byte) (datagrams [][]byte) {
	new(Sealer).SealMessage(testCiphers, envelope, testHeader, payload, func(data []byte) { datagrams = append(datagrams, bytes.Clone(data)) })
	return datagrams
}

func openDatagram(data []byte) (Fragment, bool) {
	packet, isValid := ParsePacket(data)
	if !isValid {
		return Fragment{}, false
	}
	return packet.Open(testCiphers, new([MaxBytes]byte))
}

func addDatagram(t *testing.T, r *Reassembler, sender Keys, data []byte) ([]byte, bool) {
	t.Helper()
	fragment, isValid := openDatagram(data)
	if !isValid || fragment.Header != testHeader {
		t.Fatalf("datagram of %d bytes opens as %+v, %v", len(data), fragment.Header, isValid)
	}
	return r.AddFragment(sender, MessageID{}, fragment)
}

func TestMessagesSurviveReorderingAndDuplication(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for _, cookieBytes := range []int{0, 100, MaxCookieBytes} {
		envelope := Envelope{Type: TypeRequest, Cookie: make([]byte, cookieBytes)}
		for _, payloadBytes := range []int{1, envelope.GetCapacity(), envelope.GetCapacity() + 1, MaxMessageBytes} {
			expected := make([]byte, payloadBytes)
			_, _ = source.Read(expected)
			datagrams, r := sealPayload(envelope, expected), &Reassembler{GenerationBytes: MaxMessageBytes}
			rand.New(source).Shuffle(len(datagrams), func(a, b int) { datagrams[a], datagrams[b] = datagrams[b], datagrams[a] })
			for _, data := range slices.Repeat(datagrams[1:], 2) {
				if _, isComplete := addDatagram(t, r, testKeys, data); isComplete {
					t.Fatalf("payload of %d bytes is complete without one fragment", payloadBytes)
				}
			}
			if payload, _ := addDatagram(t, r, testKeys, datagrams[0]); !bytes.Equal(payload, expected) {
				t.Errorf("payload of %d bytes with a cookie of %d differs", payloadBytes, cookieBytes)
			}
		}
	}
}

func TestEveryChangedBitAndTruncationIsDetected(t *testing.T) {
	data := sealPayload(Envelope{Type: TypeRequest, ID: NewMessageID(), Cookie: []byte("cookie"), Priority: 5}, []byte("payload"))[0]
	for bit := range 8 * len(data) {
		changed := bytes.Clone(data)
		changed[bit/8] ^= 1 << (bit % 8)
		if _, isValid := openDatagram(changed); isValid {
			t.Errorf("bit %d is not authenticated", bit)
		}
		if _, isValid := openDatagram(data[:bit/8]); isValid {
			t.Errorf("the first %d bytes open", bit/8)
		}
	}
	data[0] = byte(TypeReply)
	if _, isValid := openDatagram(data); isValid {
		t.Error("a reflected request opens as a reply")
	}
}

func TestOnlyFragmentsOfOneSenderAndContentCombine(t *testing.T) {
	seal := func(fill byte) [][]byte {
		return sealPayload(Envelope{Type: TypeReply}, bytes.Repeat([]byte{fill}, 2000))
	}
	r := &Reassembler{GenerationBytes: MaxMessageBytes}
	addDatagram(t, r, testKeys, seal(1)[0])
	if _, isComplete := addDatagram(t, r, testKeys, seal(2)[1]); isComplete {
		t.Error("the fragments of two different replies were combined")
	}
	if _, isComplete := addDatagram(t, r, Keys{}, seal(1)[1]); isComplete {
		t.Error("the fragments of two senders were combined")
	}
	if _, isComplete := addDatagram(t, r, testKeys, seal(1)[1]); !isComplete {
		t.Error("a second transmission did not complete the first")
	}
	if bytes.Equal(seal(1)[0], seal(1)[0]) {
		t.Error("a nonce was repeated")
	}
}

// A cookie for an IPv6 address is 12 bytes longer than one for IPv4, so a retransmission can have other boundaries.
func TestFragmentsWithOtherBoundariesNeverAlterAMessage(t *testing.T) {
	expected := make([]byte, 4000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	var transmissions [3][][]byte
	for index := range transmissions {
		transmissions[index] = sealPayload(Envelope{Type: TypeRequest, Cookie: make([]byte, 100+12*index)}, expected)
	}
	for choices := range 3 * 3 * 3 * 3 {
		r, isMixed := &Reassembler{GenerationBytes: MaxMessageBytes}, false
		var payload []byte
		for index, rest := 0, choices; index < 4; index, rest = index+1, rest/3 {
			payload, _ = addDatagram(t, r, testKeys, transmissions[rest%3][index])
			isMixed = isMixed || rest%3 != choices%3
		}
		if isMixed && payload != nil {
			t.Fatalf("choices %d: mixed fragments gave a payload of %d bytes", choices, len(payload))
		}
		for _, data := range transmissions[0] {
			payload, _ = addDatagram(t, r, testKeys, data)
		}
		if !bytes.Equal(payload, expected) {
			t.Fatalf("choices %d: the next transmission does not arrive", choices)
		}
	}
}

func TestOneHeaderFieldHoldsTheStoreTimeOrTheReplyLimit(t *testing.T) {
	header := Header{StoreTime: 2500 * time.Microsecond, ReplyLimit: 1025}
	for packetType, expected := range map[Type]Header{TypeRequest: {ReplyLimit: 2048}, TypeReply: {StoreTime: 3 * time.Millisecond}} {
		new(Sealer).SealMessage(testCiphers, Envelope{Type: packetType}, header, []byte{1}, func(data []byte) {
			if fragment, _ := openDatagram(data); fragment.Header != expected {
				t.Errorf("type %d has the header %+v, expected %+v", packetType, fragment.Header, expected)
			}
		})
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(sealPayload(Envelope{Type: TypeRequest, Cookie: []byte("cookie")}, []byte("payload"))[0])
	f.Add(NewRejection(MessageID{}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if fragment, isValid := openDatagram(data); isValid && string(fragment.data) != "payload" {
			t.Errorf("a forged datagram opens as %q", fragment.data)
		}
	})
}

// decodeFragments expands a fuzz input into fragments from a sender that has the keys. Each step has an index, a count,
// a content ID and a size. Its fifth byte may select one of the first three, and its sixth how often to increment that.
func decodeFragments(input []byte) (fragments []Fragment) {
	// The fuzzer minimizes each new input, which takes a number of executions that is quadratic in its length.
	const stepBytes, maxStepCount, indexOffset = 6, 8, 11
	if len(input) > maxStepCount*stepBytes {
		return nil
	}
	for ; len(input) >= stepBytes; input = input[stepBytes:] {
		plaintext := [MaxBytes]byte{indexOffset: input[0], input[1], input[2]}
		for range 1 + int(input[5]) {
			if fragment, isValid := parseFragment(TypeReply, plaintext[:4*int(input[3])]); isValid {
				fragments = append(fragments, fragment)
			}
			if input[4] > 2 {
				break
			}
			plaintext[indexOffset+input[4]]++
		}
	}
	return fragments
}

func FuzzReassembler(f *testing.F) {
	f.Add([]byte{0, 2, 1, 255, 9, 0, 1, 2, 1, 9, 9, 0}) // one complete message
	f.Add([]byte{0, 255, 0, 255, 2, 254})               // many partial messages
	f.Add([]byte{0, 100, 0, 255, 0, 254})               // an oversized message
	f.Fuzz(func(t *testing.T, input []byte) {
		r := &Reassembler{GenerationBytes: MaxMessageBytes}
		for _, fragment := range decodeFragments(input) {
			if payload, _ := r.AddFragment(testKeys, MessageID{}, fragment); len(payload) > MaxMessageBytes {
				t.Fatalf("payload has %d bytes", len(payload))
			}
		}
		heldBytes := 0
		for _, generation := range []map[partialKey]*partialMessage{r.current, r.previous} {
			for _, partial := range generation {
				heldBytes += partial.byteCount + len(partial.fragments)*sliceHeaderBytes
			}
		}
		if limit := 2 * (r.GenerationBytes + 8<<10); heldBytes > limit {
			t.Errorf("partial messages hold %d bytes, expected at most %d", heldBytes, limit)
		}
	})
}
