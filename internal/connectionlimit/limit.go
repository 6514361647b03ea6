// Package connectionlimit bounds the connections of an HTTP server, and the memory that they hold.
package connectionlimit

import (
	"container/list"
	"net"
	"net/http"
	"sync"
)

// MaxAuxiliaryCount is the limit for a listener that must leave the process's descriptors to its main service.
const MaxAuxiliaryCount = 128

// Limit makes room for a new connection by closing the one that has been in its state
// the longest. If it refused the new one instead, stalled callers could lock all others out.
type Limit struct {
	MaxCount int
	MaxBytes int // for the total of ChargeBytes

	mutex      sync.Mutex
	order      list.List // of *entry, by the time of the last change of state
	elements   map[net.Conn]*list.Element
	totalBytes int
}

type entry struct {
	connection net.Conn
	byteCount  int
}

// RecordState is an http.Server's ConnState.
func (l *Limit) RecordState(connection net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	element := l.elements[connection]
	if element != nil {
		l.remove(element)
	}
	if state == http.StateClosed || element == nil && state != http.StateNew {
		return
	}
	if l.elements == nil {
		l.elements = map[net.Conn]*list.Element{}
	}
	l.elements[connection] = l.order.PushBack(&entry{connection: connection})
	if l.order.Len() > l.MaxCount {
		go l.remove(l.order.Front()).Close() // Closing TLS writes an alert, which can block.
	}
}

// ChargeBytes records that connection holds byteCount more until its next change of state.
// Beyond MaxBytes it closes the connections that hold the most.
func (l *Limit) ChargeBytes(connection net.Conn, byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if element := l.elements[connection]; element != nil {
		element.Value.(*entry).byteCount += byteCount
		l.totalBytes += byteCount
	}
	for l.totalBytes > l.MaxBytes {
		largest := l.order.Front()
		for element := largest; element != nil; element = element.Next() {
			if element.Value.(*entry).byteCount > largest.Value.(*entry).byteCount {
				largest = element
			}
		}
		go l.remove(largest).Close()
	}
}

func (l *Limit) remove(element *list.Element) net.Conn {
	removed := l.order.Remove(element).(*entry)
	delete(l.elements, removed.connection)
	l.totalBytes -= removed.byteCount
	return removed.connection
}
