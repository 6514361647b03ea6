// Package datagram defines the authenticated datagrams between clients and servers: their format,
// their keys, and the cookies from which a server recovers those keys. It performs no network I/O.
// docs/transport.md specifies the construction.
package datagram

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// MaxBytes is the UDP payload that fits the smallest MTU of IPv6.
	MaxBytes = 1232
	// MaxMessageBytes bounds the payload of all fragments of one message.
	MaxMessageBytes = 68 << 10
	// MaxPayloadBytes bounds the requests in one message, and all replies and follow-ups
	// to one message. The rest of MaxMessageBytes is for control frames.
	MaxPayloadBytes = 66 << 10
	// MaxRequestCount bounds the requests in one message.
	MaxRequestCount = 64
	// MaxMessageAge is how long after its time a message is executed. It bounds how late a replayed Store takes effect.
	MaxMessageAge = 10 * time.Second
	// MaxMessageLead is how long before its time a message is executed.
	MaxMessageLead = 2 * time.Second
	// MaxCookieBytes leaves room for MaxMessageBytes in 255 fragments.
	MaxCookieBytes = 768

	sealOverheadBytes = 12 + 16 // the nonce and the tag
	clearHeaderBytes  = 1 + len(MessageID{}) + 2
	sealedHeaderBytes = 8 + 2 + 1 + 1 + 1
	contentIDBytes    = 8
	keyBytes          = 16
	exporterLabel     = "EXPORTER-maskstore-datagram-1"
)

// Type is the first byte of a datagram. Another version of the format would use other values.
type Type uint8

// A rejection says that the server could not authenticate a request, and a busy reply that it sheds one.
// Neither is authenticated, but both repeat the request's unpredictable ID.
const (
	TypeRequest Type = iota + 1
	TypeReply
	TypeRejection
	TypeBusy
)

// priorityFlag marks the first byte of a request that has a priority. The other bits are that priority.
const priorityFlag = 0x80

// MessageID is a random number that names a request message. Its replies repeat it.
type MessageID [16]byte

// NewMessageID returns an unpredictable ID.
func NewMessageID() (id MessageID) {
	rand.Read(id[:])
	return id
}

// Keys holds the AES-128 key of the requests, and then that of the replies.
type Keys [2 * keyBytes]byte

// ExportKeys derives the same Keys at both ends of a TLS session. Each context gives independent keys.
func ExportKeys(state tls.ConnectionState, context []byte) (Keys, error) {
	material, err := state.ExportKeyingMaterial(exporterLabel, context, len(Keys{}))
	if err != nil {
		return Keys{}, err
	}
	return Keys(material), nil
}

// Ciphers holds the expanded form of Keys by Type, which takes about 2 KiB. It is safe for concurrent use.
type Ciphers [TypeReply + 1]*syntheticNonceAEAD

// NewCiphers expands keys.
func NewCiphers(keys Keys) Ciphers {
	return Ciphers{TypeRequest: newAEAD(keys[:keyBytes]), TypeReply: newAEAD(keys[keyBytes:])}
}

// Envelope is the part of a datagram that is authenticated but not encrypted.
type Envelope struct {
	Type   Type
	ID     MessageID
	Cookie []byte // only in a request
	// Priority is only in a request. The server can shed that before any decryption.
	Priority wire.Priority
	// Cutoff, unless 0, is the lowest priority that the sender of a reply sheds. It takes the cookie's position.
	Cutoff wire.Priority
}

func (e *Envelope) appendTo(output []byte) []byte {
	firstByte := byte(e.Type)
	if e.Priority != 0 {
		firstByte = priorityFlag | byte(e.Priority)
	}
	output = append(append(output, firstByte), e.ID[:]...)
	if e.Cutoff != 0 {
		return append(output, 0, 1, byte(e.Cutoff))
	}
	return append(binary.BigEndian.AppendUint16(output, uint16(len(e.Cookie))), e.Cookie...)
}

// GetCapacity returns the size of the payload that fills exactly one datagram.
func (e *Envelope) GetCapacity() int {
	return MaxBytes - clearHeaderBytes - len(e.Cookie) - int(min(e.Cutoff, 1)) - sealOverheadBytes - sealedHeaderBytes
}

// Header holds the encrypted fields that every fragment of one transmission repeats.
type Header struct {
	// Time is the server's clock, as a duration since the Unix epoch. In a request it is
	// the client's estimate for the message's first transmission.
	Time time.Duration
	// StoreTime, in a reply, is how long the server's Stores currently wait for the disk.
	StoreTime time.Duration
	// ReplyLimit, in a request, lowers MaxPayloadBytes for the replies unless it is 0. It is rounded up to a whole KiB.
	ReplyLimit int
	// Transmission counts the earlier transmissions of a request message. A reply repeats it.
	Transmission uint8
}

// Sealer holds the buffers in which datagrams are built. Its zero value is ready to use.
type Sealer struct {
	envelope, plaintext, output [MaxBytes]byte
	summary                     [sealedHeaderBytes + sha256.Size]byte
}

// SealMessage passes each datagram of a message to emit, which must not retain it.
func (s *Sealer) SealMessage(ciphers Ciphers, envelope Envelope, header Header, payload []byte, emit func([]byte)) {
	if len(payload) > MaxMessageBytes || len(envelope.Cookie) > MaxCookieBytes {
		panic(fmt.Sprintf("datagram: payload of %d bytes or cookie of %d bytes is above its limit", len(payload), len(envelope.Cookie)))
	}
	prefix := binary.BigEndian.AppendUint64(s.plaintext[:0], uint64(header.Time))
	parameter := int((header.StoreTime + time.Millisecond - 1).Milliseconds())
	if envelope.Type == TypeRequest {
		parameter = (header.ReplyLimit + 1023) >> 10
	}
	prefix = binary.BigEndian.AppendUint16(prefix, uint16(min(parameter, math.MaxUint16)))
	prefix = append(prefix, header.Transmission, 0, 0)
	capacity, count := envelope.GetCapacity(), 1
	if len(payload) > capacity {
		capacity -= contentIDBytes
		count = (len(payload) + capacity - 1) / capacity
		digest := hashPayload(envelope.ID, payload)
		prefix = append(prefix, digest[:contentIDBytes]...)
		copy(s.summary[sealedHeaderBytes:], digest[:])
	}
	associatedData := envelope.appendTo(s.envelope[:0])
	output := append(s.output[:0], associatedData...)
	// A queue that a burst overflows drops its tail, so each transmission starts at another fragment: 0, 1/2, 1/4, 3/4 and so on.
	firstIndex := count * int(bits.Reverse8(header.Transmission)) >> 8
	for offset := range count {
		index := (firstIndex + offset) % count
		prefix[sealedHeaderBytes-2], prefix[sealedHeaderBytes-1] = byte(index), byte(count)
		data := payload[index*capacity : min((index+1)*capacity, len(payload))]
		plaintext := s.plaintext[:len(prefix)+copy(s.plaintext[len(prefix):], data)] // It starts with prefix.
		summary := plaintext
		if count > 1 { // The envelope, the header and the payload's hash determine the fragment, which spares it a second hash.
			summary = s.summary[:]
			copy(summary, prefix[:sealedHeaderBytes])
		}
		emit(ciphers[envelope.Type].sealSummarized(output, plaintext, summary, associatedData))
	}
}

// computeContentID authenticates a whole payload, and keeps the fragments of different replies to one request apart.
// Unlike a random ID, it lets the fragments of identical replies complete each other after a loss.
func computeContentID(id MessageID, payload []byte) uint64 {
	digest := hashPayload(id, payload)
	return binary.BigEndian.Uint64(digest[:])
}

func hashPayload(id MessageID, payload []byte) (digest [sha256.Size]byte) {
	hash := sha256.New()
	hash.Write(id[:])
	hash.Write(payload)
	hash.Sum(digest[:0])
	return digest
}

// NewRejection returns the rejection of the request with the given ID. It is shorter than any request.
func NewRejection(id MessageID) []byte {
	return (&Envelope{Type: TypeRejection, ID: id}).appendTo(make([]byte, 0, clearHeaderBytes))
}

// AppendBusyReply appends the refusal of the request with the given ID. It is shorter than any request.
func AppendBusyReply(output []byte, id MessageID, cutoff wire.Priority) []byte {
	return (&Envelope{Type: TypeBusy, ID: id, Cutoff: cutoff}).appendTo(output)
}

// Packet is a datagram that has not been authenticated. It aliases the datagram's bytes.
type Packet struct {
	Envelope
	associatedData, ciphertext []byte
}

// ParsePacket splits a datagram into its envelope and its ciphertext.
func ParsePacket(data []byte) (packet Packet, isValid bool) {
	if len(data) < clearHeaderBytes || len(data) > MaxBytes {
		return Packet{}, false
	}
	end := clearHeaderBytes + int(binary.BigEndian.Uint16(data[clearHeaderBytes-2:]))
	if end > len(data) {
		return Packet{}, false
	}
	envelope := Envelope{Type: Type(data[0]), ID: MessageID(data[1:]), Cookie: data[clearHeaderBytes:end]}
	if data[0] > priorityFlag {
		envelope.Type, envelope.Priority = TypeRequest, wire.Priority(data[0]-priorityFlag)
	}
	if envelope.Type != TypeRequest && len(envelope.Cookie) == 1 && envelope.Cookie[0] != 0 {
		envelope.Cutoff, envelope.Cookie = wire.Priority(envelope.Cookie[0]), nil
	}
	packet = Packet{envelope, data[:end], data[end:]}
	isSealed := (packet.Type == TypeRequest || packet.Type == TypeReply) && len(packet.ciphertext) >= sealOverheadBytes+sealedHeaderBytes
	return packet, isSealed || packet.Type == TypeRejection || packet.Type == TypeBusy
}

// Fragment is the authenticated content of one datagram.
type Fragment struct {
	Header
	Index, Count uint8
	contentID    uint64
	capacity     int // of its envelope, which determines the boundaries between the fragments
	data         []byte
}

// Open authenticates and decrypts p. The fragment aliases buffer.
func (p *Packet) Open(ciphers Ciphers, buffer *[MaxBytes]byte) (fragment Fragment, isValid bool) {
	plaintext, err := ciphers[min(p.Type, TypeReply)].openCiphertext(buffer[:0], p.ciphertext, p.associatedData)
	if err != nil {
		return Fragment{}, false
	}
	fragment, isValid = parseFragment(p.Type, plaintext)
	fragment.capacity = p.GetCapacity()
	return fragment, isValid
}

func parseFragment(packetType Type, plaintext []byte) (fragment Fragment, isValid bool) {
	if len(plaintext) < sealedHeaderBytes {
		return Fragment{}, false
	}
	fragment.Time = time.Duration(binary.BigEndian.Uint64(plaintext))
	if parameter := binary.BigEndian.Uint16(plaintext[8:]); packetType == TypeRequest {
		fragment.ReplyLimit = int(parameter) << 10
	} else {
		fragment.StoreTime = time.Duration(parameter) * time.Millisecond
	}
	fragment.Transmission, fragment.Index, fragment.Count = plaintext[10], plaintext[11], plaintext[12]
	fragment.data = plaintext[sealedHeaderBytes:]
	if fragment.Count > 1 {
		if len(fragment.data) <= contentIDBytes {
			return Fragment{}, false
		}
		fragment.contentID, fragment.data = binary.BigEndian.Uint64(fragment.data), fragment.data[contentIDBytes:]
	}
	return fragment, fragment.Index < fragment.Count
}
