package simulation

import (
	"bytes"
	"syscall"
	"time"

	"pickett.example/maskstore/internal/storage/memfs"
)

func (r *run) scheduleRestart(s *server) {
	r.scheduleFault(r.drawDuration(time.Millisecond, drawElement(r.random, 10*time.Millisecond, 6*time.Second)), s.start)
}

func (r *run) crashServer(s *server) {
	s.crash(r.drawBool(0.7))
	r.scheduleRestart(s)
}

func (r *run) crashAllServers() {
	for _, s := range r.selectServers((*server).isRunning) {
		s.crash(true)
		r.scheduleFault(r.drawDuration(time.Millisecond, time.Second), s.start)
	}
}

// reserveFault adds s to set if that leaves at most limit servers in it.
func reserveFault(set *serverSet, s *server, limit int) bool {
	if s.isByzantine || !set.Contains(s.index) && set.Len() >= limit {
		return false
	}
	set.Add(s.index)
	return true
}

// reserveOldDisk enforces the fault model: at most b+1 servers are Byzantine or run on an old disk.
func (r *run) reserveOldDisk(s *server) (isReserved bool) {
	defer func() { s.hasOldDisk = s.hasOldDisk || isReserved }()
	byzantineCount := 0
	for _, other := range r.servers {
		if other.isByzantine {
			byzantineCount++
		}
	}
	return reserveFault(&r.oldDisks, s, r.thresholds.Faults+1-byzantineCount)
}

// replaceDisk stops the server and gives it a copy of disk.
func (s *server) replaceDisk(disk *memfs.FS) {
	s.sim.sampleStability()
	s.crash(false)
	s.disk = disk.Clone()
}

func (r *run) wipeDisk(s *server) {
	if reserveFault(&r.lostDisks, s, r.maxLostDiskCount) {
		r.counts[CountWipes]++
		r.tracef("%s loses its disk", s.ID)
		s.replaceDisk(memfs.New())
		r.scheduleRestart(s)
	}
}

func (r *run) restoreOldDisk(s *server) {
	if r.reserveOldDisk(s) {
		index := r.random.IntN(len(s.snapshots))
		r.counts[CountRollbacks]++
		r.tracef("%s is restored from snapshot %d", s.ID, index)
		s.takeSnapshot()
		s.replaceDisk(s.snapshots[index])
		r.scheduleRestart(s)
	}
}

// corruptDisk does not count a server's first disk fault as a lost disk, because the log corrects one flipped bit.
func (r *run) corruptDisk(s *server) {
	if s.isByzantine || s.hasDiskFault && !reserveFault(&r.lostDisks, s, r.maxLostDiskCount) {
		return
	}
	r.counts[CountCorruptions]++
	s.hasDiskFault = true
	s.flipBit()
	if r.drawBool(0.5) {
		r.crashServer(s)
	}
}

func (r *run) corruptAllDisks() {
	for _, s := range r.selectServers(func(s *server) bool { return !s.hasDiskFault }) {
		r.corruptDisk(s)
	}
}

// flipBit corrupts any file, before the zeros that the log has preallocated.
func (s *server) flipBit() {
	names := s.listDataFiles()
	if len(names) == 0 {
		return
	}
	name := drawElement(s.sim.random, names...)
	if usedBytes := len(bytes.TrimRight(s.disk.GetContents(name), "\x00")); usedBytes > 0 {
		bitIndex := s.sim.random.IntN(8 * usedBytes)
		s.sim.tracef("%s: bit %d of %s flips", s.ID, bitIndex, name)
		s.disk.FlipBit(name, bitIndex)
	}
}

// failDisk makes the disk refuse changes for a while, from one of its next operations on.
// If the power fails at that operation instead, the crash lands inside a Sync, a rotation or a recovery.
func (r *run) failDisk(s *server) {
	remainingCount, duration, losesPower := r.random.IntN(12), drawElement(r.random, 0, r.drawFaultDuration()), r.drawBool(0.5)
	var failsUntil time.Duration
	s.hasDiskFault = true
	s.disk.SetFault(func(operation memfs.Operation, name string) error {
		if operation == memfs.OperationRead || operation == memfs.OperationOpen || operation == memfs.OperationList {
			return nil
		}
		if remainingCount--; remainingCount == -1 {
			r.counts[CountDiskErrors]++
			r.tracef("%s fails to %s %s", s.ID, operation, name)
			failsUntil = r.now + duration + 1
			if losesPower {
				r.scheduleFault(0, func() { r.crashServer(s) })
			}
		}
		if r.now < failsUntil {
			return syscall.EIO
		}
		return nil
	})
}
