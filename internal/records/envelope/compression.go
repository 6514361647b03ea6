package envelope

import (
	"fmt"
	"math/bits"
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// minCompressedValueBytes is about the size below which a reply fits in one packet anyway.
	minCompressedValueBytes = 512
	// sampleBytes is how much of a large value is compressed first, to see whether the rest is worth the time.
	sampleBytes = 16 << 10

	minPaddingUnit       = 64
	skippableHeaderBytes = 8
)

// getEncoder returns an encoder that runs a few calls at a time, which bounds its memory.
var getEncoder = sync.OnceValue(func() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(min(runtime.GOMAXPROCS(0), 8)), zstd.WithWindowSize(256<<10),
		zstd.WithLowerEncoderMem(true)) // The options are valid.
	return encoder
})

// compressValue returns nil unless value starts like a JSON object or array, and shrinks by at least half.
func compressValue(value []byte) []byte {
	if len(value) < minCompressedValueBytes || (value[0] != '{' && value[0] != '[') {
		return nil
	}
	if len(value) > 2*sampleBytes && compressIfSmaller(value[len(value)/2:][:sampleBytes]) == nil {
		return nil
	}
	return compressIfSmaller(value)
}

func compressIfSmaller(value []byte) []byte {
	frame := appendPadding(getEncoder().EncodeAll(value, make([]byte, 0, len(value)/4)))
	if len(frame) > len(value)/2 {
		return nil
	}
	return frame
}

// appendPadding rounds the size up to four significant bits, because a compressed size depends on the content.
func appendPadding(frame []byte) []byte {
	minBytes := len(frame) + skippableHeaderBytes
	unit := max(1<<(bits.Len(uint(minBytes))-4), minPaddingUnit)
	paddingBytes := (unit - minBytes%unit) % unit
	header := zstd.Header{Skippable: true, SkippableSize: uint32(paddingBytes)}
	frame, _ = header.AppendTo(frame) // The header is valid.
	return append(frame, make([]byte, paddingBytes)...)
}

// decoderPool has a decoder for each concurrent call, and lets the collector free the idle ones.
var decoderPool = sync.Pool{New: func() any {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true),
		zstd.WithDecoderMaxMemory(wire.MaxValueBytes)) // The options are valid.
	return decoder
}}

// decompressValue allocates only the size that the frame states, and only after requireMemory has allowed that.
func decompressValue(frame []byte, requireMemory func(valueBytes int) error) ([]byte, error) {
	var header zstd.Header
	if err := header.Decode(frame); err != nil || !header.HasFCS || header.FrameContentSize > wire.MaxValueBytes {
		return nil, fmt.Errorf("%w: compressed value states no size of at most %d bytes", ErrInvalid, wire.MaxValueBytes)
	}
	valueBytes := int(header.FrameContentSize)
	if requireMemory != nil {
		if err := requireMemory(valueBytes); err != nil {
			return nil, err
		}
	}
	decoder := decoderPool.Get().(*zstd.Decoder)
	defer decoderPool.Put(decoder)
	value, err := decoder.DecodeAll(frame, make([]byte, 0, valueBytes))
	if err != nil {
		return nil, fmt.Errorf("%w: compressed value: %w", ErrInvalid, err)
	}
	return value, nil
}
