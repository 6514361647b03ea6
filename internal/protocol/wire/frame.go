package wire

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// HeaderBytes is the size of a frame's header, which holds the length of its body.
const HeaderBytes = 4

// SplitFrame returns the body of the first frame in buffer, or nil if the frame is incomplete.
// frameBytes is the size of the whole frame, or 0 if the header is incomplete.
func SplitFrame(buffer []byte) (body []byte, frameBytes int, err error) {
	if len(buffer) < HeaderBytes {
		return nil, 0, nil
	}
	bodyBytes := binary.BigEndian.Uint32(buffer)
	if bodyBytes == 0 || bodyBytes > MaxFrameBytes-HeaderBytes {
		return nil, 0, fmt.Errorf("%w: body length is %d, expected 1 to %d", ErrMalformed, bodyBytes, MaxFrameBytes-HeaderBytes)
	}
	frameBytes = HeaderBytes + int(bodyBytes)
	if len(buffer) < frameBytes {
		return nil, frameBytes, nil
	}
	return buffer[HeaderBytes:frameBytes], frameBytes, nil
}

// AppendRequest appends request's frame to dst. It only reads request.
func AppendRequest(dst []byte, request *Request) []byte {
	c := codec{buffer: append(dst, 0, 0, 0, 0)}
	c.codeRequest(request)
	return setBodyLength(c.buffer, len(dst))
}

// AppendReply appends reply's frame to dst. It only reads reply.
func AppendReply(dst []byte, reply *Reply) []byte {
	c := codec{buffer: append(dst, 0, 0, 0, 0)}
	c.codeReply(reply)
	return setBodyLength(c.buffer, len(dst))
}

func setBodyLength(buffer []byte, frameOffset int) []byte {
	binary.BigEndian.PutUint32(buffer[frameOffset:], uint32(len(buffer)-frameOffset-HeaderBytes))
	return buffer
}

// DecodeRequest overwrites request with a frame's body. It reuses the capacity of
// request.Versions. request.Value and request.Table alias body; request.Control is newly allocated.
func DecodeRequest(body []byte, request *Request) error {
	*request = Request{Versions: request.Versions[:0]}
	c := codec{buffer: body, isDecoding: true}
	c.codeRequest(request)
	return c.finishDecoding()
}

// DecodeReply overwrites reply with a frame's body, and checks the limits and the order of
// its lists. It reuses the capacity of reply.Versions. reply.Value and reply.Table alias body;
// reply.Control is newly allocated, and is not nil if the kind and status call for it.
func DecodeReply(body []byte, reply *Reply) error {
	*reply = Reply{Versions: reply.Versions[:0]}
	c := codec{buffer: body, isDecoding: true}
	c.codeReply(reply)
	return c.finishDecoding()
}

// Clone returns a copy that shares only the parts behind pointers, which decoding never reuses.
func (r *Request) Clone() *Request {
	clone := *r
	clone.Value, clone.Versions = slices.Clone(r.Value), slices.Clone(r.Versions)
	clone.Table = slices.Clone(r.Table)
	return &clone
}

// Clone returns a copy that shares only the parts behind pointers, which decoding never reuses.
func (r *Reply) Clone() *Reply {
	clone := *r
	clone.Value, clone.Versions = slices.Clone(r.Value), slices.Clone(r.Versions)
	clone.Table = slices.Clone(r.Table)
	return &clone
}
