package server

import (
	"errors"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/spool"
)

// maxSpoolingCount bounds the replies that hold memory outside the budget while the disk takes them.
const maxSpoolingCount = 4

// spoolReply returns a file with the frame of a reply that the budget has refused, or nil. It waits for the disk,
// so it takes only the replies that their request's own goroutine sends. A Prepare's may come from a shared one.
func (l *Listener) spoolReply(reply *wire.Reply) *spool.File {
	isLookup := reply.Kind == wire.KindRead || reply.Kind == wire.KindFetch
	if l.options.Spool == nil || !isLookup || len(reply.Value)+len(reply.Table) <= wire.MaxSmallValueBytes {
		return nil
	}
	defer l.spoolingCount.Add(-1)
	if l.spoolingCount.Add(1) > maxSpoolingCount {
		return nil
	}
	frame := wire.AppendReply(nil, reply)
	if len(frame) > wire.MaxFrameBytes {
		return nil
	}
	file, err := l.options.Spool.CreateFile(len(frame))
	if err == nil {
		if err = file.AppendBytes(frame); err == nil {
			return file
		}
		file.Close()
	}
	if !errors.Is(err, spool.ErrFull) {
		l.warn("cannot spool a reply", "error", err)
	}
	return nil
}
