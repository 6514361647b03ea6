package gateway

import (
	"container/list"
	"net"
	"net/http"
	"sync"
)

// maxConnectionCount bounds the memory of headers, small values and connection buffers.
const maxConnectionCount = 4096

// connectionLimit makes room for a new connection by closing the one that has been in its state
// the longest. If it refused the new one instead, stalled callers could lock all others out.
type connectionLimit struct {
	maxCount int

	mutex    sync.Mutex
	order    list.List // of net.Conn, by the time of the last change of state
	elements map[net.Conn]*list.Element
}

func newConnectionLimit(maxCount int) *connectionLimit {
	return &connectionLimit{maxCount: maxCount, elements: map[net.Conn]*list.Element{}}
}

// recordState is an http.Server's ConnState.
func (l *connectionLimit) recordState(connection net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch element := l.elements[connection]; {
	case state == http.StateNew:
		l.elements[connection] = l.order.PushBack(connection)
		if l.order.Len() > l.maxCount {
			go l.remove(l.order.Front()).Close() // Closing TLS writes an alert, which can block.
		}
	case element == nil: // already closed above
	case state == http.StateClosed:
		l.remove(element)
	default:
		l.order.MoveToBack(element)
	}
}

func (l *connectionLimit) remove(element *list.Element) net.Conn {
	connection := l.order.Remove(element).(net.Conn)
	delete(l.elements, connection)
	return connection
}
