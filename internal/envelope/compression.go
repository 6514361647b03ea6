package envelope

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"pickett.example/maskstore/internal/protocol/wire"
)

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
