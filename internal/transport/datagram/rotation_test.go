package datagram

import (
	"bytes"
	"testing"

	"pickett.example/maskstore/internal/transport/udp"
)

func TestTransmissionsCompleteAMessageThatOverflowsAQueue(t *testing.T) {
	const queueCount, transmissionCount = 20, 4 // The message has 43 fragments.
	payload, keys := bytes.Repeat([]byte("0123456789"), 5000), Keys{1}
	reassembler, ciphers := Reassembler{GenerationBytes: MaxMessageBytes}, NewCiphers(keys)
	var received []byte
	for transmission := range uint8(transmissionCount) {
		var output Output
		output.AddMessage(udp.Path{}, ciphers, Envelope{Type: TypeReply}, Header{Transmission: transmission}, payload)
		passedCount := 0
		output.Drain(func(data []byte, _ udp.Path) {
			if passedCount++; passedCount > queueCount || received != nil {
				return
			}
			packet, _ := ParsePacket(data)
			fragment, _ := packet.Open(ciphers, new([MaxBytes]byte))
			received, _ = reassembler.AddFragment(keys, packet.ID, fragment)
		})
	}
	if !bytes.Equal(received, payload) {
		t.Fatalf("received %d bytes in %d transmissions, expected the payload's %d", len(received), transmissionCount, len(payload))
	}
}
