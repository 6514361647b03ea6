package gateway

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// writeGroups runs each record's blind writes with request IDs one at a time. One that is stored completes all that had
// arrived before it began: they take effect just before it, where no read can see them.
type writeGroups struct {
	mutex  sync.Mutex
	groups map[string]*writeGroup
}

type writeGroup struct {
	turn                      *semaphore.Weighted
	memberCount, arrivalCount int // guarded by writeGroups.mutex

	// These belong to the holder of turn.
	replacedCount int    // the arrivals that the last stored write has replaced
	lastRequestID string // of that write
}

// runWrite calls execute unless another write of key replaces this one first. It subtracts its wait from *timeout.
// execute reports whether the write took effect after execute began.
func (t *writeGroups) runWrite(key, requestID string, timeout *time.Duration, execute func() (isStored bool)) *problem {
	group, arrivalNumber := t.joinGroup(key)
	defer t.leaveGroup(key, group)
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	defer cancel()
	if group.turn.Acquire(ctx, 1) != nil {
		return problemUnavailable.withDetail("timed out behind other writers of the record")
	}
	defer group.turn.Release(1)
	if arrivalNumber <= group.replacedCount && requestID != group.lastRequestID {
		return nil
	}
	*timeout -= time.Since(startedAt)
	t.mutex.Lock()
	arrivalCount := group.arrivalCount
	t.mutex.Unlock()
	if execute() {
		group.replacedCount, group.lastRequestID = arrivalCount, requestID
	}
	return nil
}

func (t *writeGroups) joinGroup(key string) (_ *writeGroup, arrivalNumber int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	group := t.groups[key]
	if group == nil {
		group = &writeGroup{turn: semaphore.NewWeighted(1)}
		t.groups[key] = group
	}
	group.memberCount++
	group.arrivalCount++
	return group, group.arrivalCount
}

func (t *writeGroups) leaveGroup(key string, group *writeGroup) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if group.memberCount--; group.memberCount == 0 {
		delete(t.groups, key)
	}
}
