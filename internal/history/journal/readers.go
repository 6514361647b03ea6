package journal

import (
	"maps"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// ArchiveTimeout is the time without a request after which an archive counts as lost, so that the others take over its
// ranges. It is also the longest time for which a server keeps a replaced value for the archives.
const ArchiveTimeout = 3 * time.Minute

// readers has the archives that follow a journal. Its times are on the server's monotonic clock.
type readers struct {
	mutex sync.Mutex
	byID  map[string]reader
}

type reader struct {
	site          string
	requestedAt   time.Duration
	archivedUntil time.Duration // The archive has durably stored the values of all earlier writes.
}

func (r *readers) recordRequest(now time.Duration, archive wire.ArchiveName, lag time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byID == nil {
		r.byID = map[string]reader{}
	}
	r.byID[archive.ID] = reader{site: archive.Site, requestedAt: now, archivedUntil: now - lag}
}

func (r *readers) deleteLostLocked(now time.Duration) {
	maps.DeleteFunc(r.byID, func(_ string, known reader) bool { return now-known.requestedAt > ArchiveTimeout })
}

func (r *readers) listArchives(now time.Duration) (archives []wire.ArchiveName) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deleteLostLocked(now)
	for _, id := range slices.Sorted(maps.Keys(r.byID)) {
		archives = append(archives, wire.ArchiveName{ID: id, Site: r.byID[id].site})
	}
	return archives[:min(len(archives), wire.MaxArchiveCount)]
}

// GetArchiveLag returns the age of the oldest write that an archive may still lack, up to ArchiveTimeout.
// It is 0 without an archive.
func (j *Journal) GetArchiveLag(now time.Duration) (lag time.Duration) {
	r := &j.readers
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deleteLostLocked(now)
	for _, known := range r.byID {
		lag = max(lag, now-known.archivedUntil)
	}
	return min(lag, ArchiveTimeout)
}

// AnswerRequest returns the reply to a ReadJournal or a FollowJournal from sender.
func (j *Journal) AnswerRequest(now time.Duration, sender wire.ArchiveName, request *wire.Request) *wire.Reply {
	reply := &wire.Reply{Kind: request.Kind, ID: request.ID}
	switch {
	case request.Kind == wire.KindReadJournal:
		reply.Journal = j.ReadPage(*request.Journal)
	case request.Follow.Ranges.IsEmpty():
		reply.Journal = &wire.JournalPage{Archives: j.readers.listArchives(now)}
	default:
		j.readers.recordRequest(now, sender, request.Follow.Lag)
		reply.Journal = j.readRanges(*request.Journal, request.Follow.Ranges)
	}
	if request.AsksClocks {
		reply.Clocks.UnixMicro = uint64(time.Now().UnixMicro())
	}
	return reply
}
