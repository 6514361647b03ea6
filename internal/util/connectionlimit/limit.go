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

// maxEvictedHeaderBytes is how much evicted connections may still hold before others stop reading headers.
const maxEvictedHeaderBytes = 8 << 20

// Limit makes room for a new connection by closing the one that has been idle the longest or, if none is
// between two requests, the one that has been in its state the longest. If it refused the new one instead, stalled
// callers could lock all others out.
type Limit struct {
	MaxCount int
	MaxBytes int // for the total of ChargeBytes

	mutex      sync.Mutex
	order      list.List // of *entry, by the time of the last change of state
	idleOrder  list.List // of the elements of order that are between two requests
	elements   map[net.Conn]*list.Element
	totalBytes int

	idleEvictionCount, busyEvictionCount uint64

	// A connection that is evicted while it reads headers holds them until its next change of state.
	evictedHeaderBytes map[net.Conn]int
	totalEvictedBytes  int
	evictionChanged    sync.Cond
}

type entry struct {
	connection  net.Conn
	byteCount   int
	isActive    bool
	idleElement *list.Element // in idleOrder, or nil
}

// RecordState is an http.Server's ConnState.
func (l *Limit) RecordState(connection net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if byteCount, isEvicted := l.evictedHeaderBytes[connection]; isEvicted {
		delete(l.evictedHeaderBytes, connection)
		if l.totalEvictedBytes -= byteCount; l.totalEvictedBytes <= maxEvictedHeaderBytes {
			l.evictionChanged.Broadcast()
		}
	}
	element := l.elements[connection]
	if element != nil {
		l.remove(element)
	}
	if state == http.StateClosed || element == nil && state != http.StateNew {
		return
	}
	if l.elements == nil {
		l.elements, l.evictedHeaderBytes = map[net.Conn]*list.Element{}, map[net.Conn]int{}
		l.evictionChanged.L = &l.mutex
	}
	added := &entry{connection: connection, isActive: state == http.StateActive}
	l.elements[connection] = l.order.PushBack(added)
	if state == http.StateIdle {
		added.idleElement = l.idleOrder.PushBack(l.elements[connection])
	}
	switch {
	case l.order.Len() <= l.MaxCount:
	case l.idleOrder.Len() > 0:
		l.evictConnection(l.idleOrder.Front().Value.(*list.Element))
	default:
		l.evictConnection(l.order.Front())
	}
}

// CountEvictions returns how many connections the Limit has closed between two requests, and how many in another state.
func (l *Limit) CountEvictions() (idleCount, busyCount uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.idleEvictionCount, l.busyEvictionCount
}

// ChargeBytes records that connection holds byteCount more until its next change of state.
// Beyond MaxBytes it closes the oldest of the connections that hold the most.
func (l *Limit) ChargeBytes(connection net.Conn, byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.chargeLocked(connection, byteCount)
}

// GetUsage returns the number of connections, and the total of their ChargeBytes.
func (l *Limit) GetUsage() (connectionCount, chargedBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.order.Len(), l.totalBytes
}

// ChargeHeaderBytes is ChargeBytes for headers that are not parsed yet, and must not be unless isOpen. It waits for evicted
// connections to release their headers, because in a burst thousands of other goroutines would run before theirs.
func (l *Limit) ChargeHeaderBytes(connection net.Conn, byteCount int) (isOpen bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.totalEvictedBytes > maxEvictedHeaderBytes && l.elements[connection] != nil {
		l.evictionChanged.Wait()
	}
	l.chargeLocked(connection, byteCount)
	return l.elements[connection] != nil
}

func (l *Limit) chargeLocked(connection net.Conn, byteCount int) {
	if element := l.elements[connection]; element != nil {
		element.Value.(*entry).byteCount += byteCount
		l.totalBytes += byteCount
	}
	for l.totalBytes > l.MaxBytes {
		l.evictConnection(l.findOldestLargeHolder())
	}
}

// findOldestLargeHolder returns the oldest connection that holds over half as much as any other. If only the size
// counted, stalled uploads would displace each new one whose headers are slightly longer.
func (l *Limit) findOldestLargeHolder() *list.Element {
	maxBytes := 0
	for element := l.order.Front(); element != nil; element = element.Next() {
		maxBytes = max(maxBytes, element.Value.(*entry).byteCount)
	}
	element := l.order.Front()
	for element.Value.(*entry).byteCount <= maxBytes/2 {
		element = element.Next()
	}
	return element
}

func (l *Limit) evictConnection(element *list.Element) {
	evicted := element.Value.(*entry)
	if evicted.idleElement != nil {
		l.idleEvictionCount++
	} else {
		l.busyEvictionCount++
	}
	if !evicted.isActive {
		l.evictedHeaderBytes[evicted.connection] = evicted.byteCount
		l.totalEvictedBytes += evicted.byteCount
		l.evictionChanged.Broadcast() // It may be waiting in ChargeHeaderBytes.
	}
	go l.remove(element).Close() // Closing TLS writes an alert, which can block.
}

func (l *Limit) remove(element *list.Element) net.Conn {
	removed := l.order.Remove(element).(*entry)
	delete(l.elements, removed.connection)
	if removed.idleElement != nil {
		l.idleOrder.Remove(removed.idleElement)
	}
	l.totalBytes -= removed.byteCount
	return removed.connection
}
