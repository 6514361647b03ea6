package archive

import (
	"sync"
	"sync/atomic"
)

// maxOpenReportCount bounds the memory that one server's reports take until others confirm them.
const maxOpenReportCount = 1 << 17

// openReports counts each server's unconfirmed reports in all shards. It is safe for concurrent use.
type openReports struct {
	counters sync.Map // of *atomic.Int64, by server ID
}

func (o *openReports) getCounter(serverID string) *atomic.Int64 {
	counter, isKnown := o.counters.Load(serverID)
	if !isKnown {
		counter, _ = o.counters.LoadOrStore(serverID, &atomic.Int64{})
	}
	return counter.(*atomic.Int64)
}

// reporter is a server that has reported to a tally, in any map.
type reporter struct {
	serverID        string
	openReportCount *atomic.Int64
}

func (t *tally) getReporterIndex(serverID string) uint16 {
	if len(t.reporters) > 0 && t.reporters[t.lastReporterIndex].serverID == serverID {
		return t.lastReporterIndex
	}
	index, isKnown := t.reporterIndexes[serverID]
	if !isKnown {
		index = uint16(len(t.reporters))
		t.reporterIndexes[serverID] = index
		t.reporters = append(t.reporters, reporter{serverID, t.openReports.getCounter(serverID)})
	}
	t.lastReporterIndex = index
	return index
}

func (t *tally) countOpenReport(serverID string, change int64) {
	index := t.getReporterIndex(serverID)
	t.reporters[index].openReportCount.Add(change)
}
