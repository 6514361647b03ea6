package simulation

import (
	"bytes"
	"slices"
	"strings"
	"time"
)

// reserveDamage admits a fault that destroys part of a disk, which counts as a lost disk. Only the index file proves that the
// last batches were synced. If a power loss or an earlier fault may have taken that proof, the disk also counts as an old one.
func (r *run) reserveDamage(s *server) bool {
	if (s.hasDiskFault || !s.isRunning()) && !r.reserveOldDisk(s) || !reserveFault(&r.lostDisks, s, r.maxLostDiskCount) {
		return false
	}
	s.hasDiskFault = true
	s.disk.WriteBack()
	return true
}

// drawFile prefers the last segment, where a loss is hardest to detect. It returns "" if there is no file.
func (s *server) drawFile() string {
	names := s.listDataFiles()
	segments := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasSuffix(name, ".segment") })
	if len(segments) == 0 {
		return ""
	}
	return drawElement(s.sim.random, segments[len(segments)-1], drawElement(s.sim.random, names...))
}

// drawBlock prefers the last written block.
func (s *server) drawBlock(name string, blockBytes int) (offset int) {
	lastIndex := max(len(bytes.TrimRight(s.disk.GetContents(name), "\x00"))-1, 0) / blockBytes
	return blockBytes * drawElement(s.sim.random, lastIndex, s.sim.random.IntN(lastIndex+1))
}

// damageBlock makes a block zeroed, misdirected, unreadable, or stale since some moments ago.
func (r *run) damageBlock(s *server) {
	kind, blockBytes := drawElement(r.random, "zeroed", "stale", "misdirected", "unreadable"), drawElement(r.random, 512, 4096)
	earlier, delay := s.disk.Clone(), time.Duration(0)
	if kind == "stale" {
		delay = r.drawDuration(time.Millisecond, time.Second)
	}
	r.scheduleFault(delay, func() {
		name := s.drawFile()
		if name == "" || !r.reserveDamage(s) {
			return
		}
		offset, block := s.drawBlock(name, blockBytes), make([]byte, blockBytes)
		r.counts[CountBlockFaults]++
		r.tracef("%s: the %d bytes of %s at %d are %s", s.ID, blockBytes, name, offset, kind)
		switch kind {
		case "stale":
			contents := earlier.GetContents(name)
			copy(block, contents[min(offset, len(contents)):])
		case "misdirected":
			source := s.drawFile()
			copy(block, s.disk.GetContents(source)[s.drawBlock(source, blockBytes):])
		case "unreadable":
			s.disk.SetUnreadableRange(name, offset, blockBytes)
		}
		s.disk.OverwriteRange(name, offset, block)
		r.crashOrMaintain(s)
	})
}

// zeroLogEnds erases the latest batches of n-q servers at once, while the lagging servers get no Store.
// Catch-up masks one such loss even if it goes unnoticed, so damageBlock rarely shows whether the log detects it.
func (r *run) zeroLogEnds() {
	r.withholdStores()
	holders := r.selectServers(func(s *server) bool { return !s.isByzantine && !r.lagging.Contains(s.index) })
	delay := r.drawUniformDuration(r.duration / 2)
	for _, s := range drawSample(r.random, holders, r.thresholds.GroupSize-r.thresholds.WriteQuorum) {
		name := s.drawFile()
		offset := len(bytes.TrimRight(s.disk.GetContents(name), "\x00"))
		r.scheduleFault(delay, func() {
			byteCount := len(s.disk.GetContents(name)) - offset
			if byteCount <= 0 || !strings.HasSuffix(name, ".segment") || !r.reserveDamage(s) {
				return
			}
			r.counts[CountBlockFaults]++
			r.tracef("%s: %s is zeroed from %d", s.ID, name, offset)
			s.disk.OverwriteRange(name, offset, make([]byte, byteCount))
			r.crashServer(s)
		})
	}
	r.scheduleFault(delay, r.hideHolders)
}

// replaceFiles removes, empties or rolls back one file, or removes or empties all of them.
func (r *run) replaceFiles(s *server) {
	names := []string{s.drawFile()}
	if names[0] == "" || !r.reserveDamage(s) {
		return
	}
	contents, isInPlace := drawElement(r.random, nil, []byte{}), r.drawBool(0.5)
	switch r.random.IntN(3) {
	case 0:
		names, _ = s.disk.List()
	case 1:
		contents = drawElement(r.random, s.snapshots...).GetContents(names[0])
	}
	r.counts[CountFileFaults]++
	r.tracef("%s: %v get %d bytes, removed: %t, in place: %t", s.ID, names, len(contents), contents == nil, isInPlace)
	for _, name := range names {
		s.disk.ReplaceFile(name, contents, isInPlace)
	}
	r.crashOrMaintain(s)
}

// crashOrMaintain lets either a restart or the running server find the damage.
func (r *run) crashOrMaintain(s *server) {
	if r.drawBool(0.5) {
		r.crashServer(s)
	} else if s.isRunning() {
		s.scheduleMaintenance(r.drawUniformDuration(time.Second))
	}
}

// fillDisks leaves some or all servers so little space that the workload fills it. The limit lasts until the fault phase ends.
func (r *run) fillDisks() {
	correct := r.selectServers(func(s *server) bool { return !s.isByzantine })
	for _, s := range drawSample(r.random, correct, drawElement(r.random, 1, 1+r.random.IntN(len(correct)), len(correct))) {
		// The log keeps a reserve of about this size.
		reserveBytes := 4*len(s.disk.GetContents("MANIFEST")) + 10*r.segmentBytes
		availableBytes := drawElement(r.random, 0, r.random.IntN(reserveBytes), reserveBytes+r.random.IntN(8*r.segmentBytes))
		r.counts[CountFullDisks]++
		r.tracef("%s has %d bytes left", s.ID, availableBytes)
		s.hasDiskFault = true
		s.disk.SetAvailableBytes(int64(availableBytes))
	}
}

// listDataFiles omits the empty files that only reserve an inode, so that they attract no fault.
func (s *server) listDataFiles() []string {
	names, _ := s.disk.List() // A failing disk is left as it is.
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, ".new") && len(s.disk.GetContents(name)) == 0 })
}
