package agent

import (
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
)

const (
	minSampleCount           = 8 // per sweep, so that a small cluster also catches a server that lies only now and then
	maxConcurrentSampleCount = 8
	samplePageSize           = 16 // records from which a sample draws one
)

// sampleServers reads one record from every server, as a client would, so that
// a server that forges only its Read replies is seen too. populated lists the partitions that have records.
func (a *Agent) sampleServers(clusterMap *cluster.Map, populated []uint32) {
	isCovered := make([]bool, len(clusterMap.Servers))
	var partitions []uint32
	for _, partition := range task.RotateRandomly(a.env, populated) {
		if group := clusterMap.GetGroup(partition); slices.ContainsFunc(group, func(server uint16) bool { return !isCovered[server] }) {
			partitions = append(partitions, partition)
			for _, server := range group {
				isCovered[server] = true
			}
		}
	}
	for len(populated) > 0 && len(partitions) < min(minSampleCount, clusterMap.PartitionCount) {
		partitions = append(partitions, populated[a.env.Random()%uint64(len(populated))])
	}
	slots := task.NewSemaphore(a.env, maxConcurrentSampleCount)
	largeValueSlot := task.NewSemaphore(a.env, 1)                      // leaves most of a slow link to the catch-ups
	_ = task.RunEach(slots, partitions, func(partition uint32) error { // It fails only when the agent stops.
		record, ok := a.chooseRecord(clusterMap, partition)
		if !ok {
			return nil
		}
		timeout := a.routine.ExtendTimeout(clusterMap, record, remote.CallTimeout, false)
		sampleRecord := func(record wire.RecordID) error {
			a.detector.SampleRecord(clusterMap, record, timeout)
			return nil
		}
		if timeout == remote.CallTimeout {
			return sampleRecord(record)
		}
		return task.RunEach(largeValueSlot, []wire.RecordID{record}, sampleRecord)
	})
}

// chooseRecord returns a random one of the first records of partition that more than b members list.
func (a *Agent) chooseRecord(clusterMap *cluster.Map, partition uint32) (wire.RecordID, bool) {
	pager := a.routine.NewPager(clusterMap, partition, nil)
	pager.PageSize, pager.AwaitsAll = min(pager.PageSize, samplePageSize), true
	page, err := pager.ReadPage()
	if err != nil || len(page.Missed) == 0 {
		return wire.RecordID{}, false
	}
	return page.Missed[a.env.Random()%uint64(len(page.Missed))].Record, true
}
