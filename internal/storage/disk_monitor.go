package storage

import (
	"sync"
	"time"
)

const (
	// hungOperationTime is how long one operation may run. The replies that wait for it have expired by then.
	hungOperationTime = 5 * time.Second
	// A disk is also slow from the second of two operations above slowOperationTime until slowDiskMemory after
	// the last. One such operation proves nothing, because the whole process may have been paused.
	slowOperationTime = 2 * time.Second
	slowDiskMemory    = 30 * time.Second
)

// diskMonitor times the syncs and the uncached reads of a log.
type diskMonitor struct {
	getTime func() time.Duration // nil disables the monitor

	mutex        sync.Mutex
	runningSince map[time.Duration]int // counts the running operations by their start
	lastSlowEnd  time.Duration         // 0 if no operation was slow
	slowUntil    time.Duration
}

// beginOperation returns the argument for endOperation.
func (m *diskMonitor) beginOperation() (startedAt time.Duration) {
	if m.getTime == nil {
		return 0
	}
	startedAt = m.getTime()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.runningSince == nil {
		m.runningSince = map[time.Duration]int{}
	}
	m.runningSince[startedAt]++
	return startedAt
}

func (m *diskMonitor) endOperation(startedAt time.Duration) {
	if m.getTime == nil {
		return
	}
	now := m.getTime()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.runningSince[startedAt]--; m.runningSince[startedAt] == 0 {
		delete(m.runningSince, startedAt)
	}
	if m.isRepeatedDelay(startedAt, now) {
		m.slowUntil = now + slowDiskMemory
	}
	if now-startedAt >= slowOperationTime {
		m.lastSlowEnd = now
	}
}

// isRepeatedDelay reports whether an operation has been slow since the end of another, recent slow one.
func (m *diskMonitor) isRepeatedDelay(startedAt, now time.Duration) bool {
	followsSlowOperation := m.lastSlowEnd != 0 && startedAt < m.lastSlowEnd+slowDiskMemory
	return followsSlowOperation && now-max(startedAt, m.lastSlowEnd) >= slowOperationTime
}

func (m *diskMonitor) syncFile(file File) error {
	defer m.endOperation(m.beginOperation())
	return file.Sync()
}

// IsSlow reports whether the disk does not finish its work in time, or has recently failed to.
func (l *Log) IsSlow() bool {
	m := &l.monitor
	if m.getTime == nil {
		return false
	}
	now := m.getTime()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for startedAt := range m.runningSince {
		if now-startedAt >= hungOperationTime || m.isRepeatedDelay(startedAt, now) {
			return true
		}
	}
	return now < m.slowUntil
}
