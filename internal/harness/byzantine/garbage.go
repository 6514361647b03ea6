package byzantine

import (
	"bytes"
	"encoding/binary"
	"math"

	"pickett.example/maskstore/internal/protocol/wire"
)

const frameHeaderBytes = 4

// garbageGenerators each return the bytes to send instead of reply.
var garbageGenerators = []func(reply wire.Reply, noise []byte) []byte{
	// A frame of noise.
	func(_ wire.Reply, noise []byte) []byte { return createFrame(noise) },
	// A length above every limit.
	func(_ wire.Reply, noise []byte) []byte {
		return append(binary.BigEndian.AppendUint32(nil, math.MaxUint32), noise...)
	},
	// The largest valid length, with a body that never arrives.
	func(_ wire.Reply, noise []byte) []byte {
		return append(binary.BigEndian.AppendUint32(nil, wire.MaxFrameBytes-frameHeaderBytes), noise...)
	},
	// An empty frame.
	func(wire.Reply, []byte) []byte { return createFrame(nil) },
	// A body without its last byte.
	func(reply wire.Reply, _ []byte) []byte {
		frame := wire.AppendReply(nil, &reply)
		return createFrame(frame[frameHeaderBytes : len(frame)-1])
	},
	// A reply to a request that was never sent.
	func(reply wire.Reply, _ []byte) []byte {
		reply.ID ^= unusedIDBit
		return wire.AppendReply(nil, &reply)
	},
	// One reply, often enough for a vote of its own.
	func(reply wire.Reply, noise []byte) []byte {
		reply.Committed, reply.Versions = wire.Version{Counter: forgedCounter, Digest: [32]byte(noise)}, nil
		return bytes.Repeat(wire.AppendReply(nil, &reply), 16)
	},
	// A reply of another kind.
	func(reply wire.Reply, _ []byte) []byte {
		return wire.AppendReply(nil, &wire.Reply{Kind: wire.KindActivate, ID: reply.ID})
	},
	// Pending versions that are repeated and not above the committed one.
	func(reply wire.Reply, _ []byte) []byte {
		return wire.AppendReply(nil, &wire.Reply{Kind: wire.KindRead, ID: reply.ID, Versions: make([]wire.Version, 3)})
	},
}

func createGarbage(reply *wire.Reply, sequence uint64) []byte {
	noise := deriveBytes(0, sequence, nil)
	return garbageGenerators[sequence%uint64(len(garbageGenerators))](*reply, noise[:])
}

func createFrame(body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
}
