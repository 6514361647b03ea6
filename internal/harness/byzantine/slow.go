package byzantine

import (
	"sync"

	transportserver "pickett.example/maskstore/internal/transport/server"
)

// slowWriter sends one frame at a time on each connection, one byte per call of writeNextBytes.
type slowWriter struct {
	mutex  sync.Mutex
	frames map[transportserver.Responder][]byte // the bytes that remain
}

// addFrame drops frame if another is in progress on the connection.
func (w *slowWriter) addFrame(client transportserver.Responder, frame []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.frames[client] == nil {
		w.frames[client] = frame
	}
}

func (w *slowWriter) writeNextBytes() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for client, frame := range w.frames {
		client.WriteRaw(frame[:1])
		client.Flush()
		if w.frames[client] = frame[1:]; len(frame) == 1 || client.IsClosed() {
			delete(w.frames, client)
		}
	}
}
