package repair

import (
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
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
	for _, partition := range rotateRandomly(a.env, populated) {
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
	slots := newSemaphore(a.env, maxConcurrentSampleCount)
	_ = runEach(slots, partitions, func(partition uint32) error { // It fails only when the agent stops.
		if record, ok := a.chooseRecord(clusterMap, partition); ok {
			a.sampleRecord(clusterMap, record)
		}
		return nil
	})
}

// chooseRecord returns a random one of the first records of partition that more than b members list.
func (a *Agent) chooseRecord(clusterMap *cluster.Map, partition uint32) (wire.RecordID, bool) {
	scan := a.newScan(clusterMap, partition, nil)
	scan.pageSize, scan.awaitsAll = min(scan.pageSize, samplePageSize), true
	page, err := scan.readPage()
	if err != nil || len(page.missed) == 0 {
		return wire.RecordID{}, false
	}
	return page.missed[a.env.Random()%uint64(len(page.missed))].record, true
}

// sampleRecord compares each active member's Read reply with a voted read that starts afterwards.
//
// A correct member commits a version only after it became stable, so that read returns at least the
// member's committed version. Pending versions prove nothing, because a writer may have crashed.
func (a *Agent) sampleRecord(clusterMap *cluster.Map, record wire.RecordID) {
	members := getMembers(clusterMap, clusterMap.GetPartition(record))
	replies := a.readMembers(clusterMap, record, wire.ValueHighest)
	for member, reply := range replies {
		if reply != nil && !reply.ValueVersion.IsZero() && !hasValidValue(reply) {
			a.recordForgery(members[member].ID, &a.getWatch(members[member].ID).evidence.digestMismatchCount, "a value that does not match its digest")
		}
	}
	result, err := a.env.Read(record, register.ReadOptions{Map: clusterMap.ID()}, callTimeout)
	if err != nil {
		return
	}
	for member, reply := range replies {
		server := members[member]
		switch {
		case reply == nil || reply.State != wire.StateActive:
		case result.Version.Less(reply.Committed):
			a.recordForgery(server.ID, &a.getWatch(server.ID).evidence.falseCommitCount, "a committed version that no quorum holds")
		case !holdsVersion(reply.Committed, reply.Versions, result.Version):
			a.env.Go(func() { // A failure is either recorded as lag or says nothing about the server.
				if _, err := a.call(server, newStoreRequest(clusterMap, record, result.Version, result.Value)); err == nil {
					_ = a.verifyStore(clusterMap, server, record, result.Version)
				}
			})
		}
	}
}

// readMembers returns each member's Read reply, or nil for one that did not answer in time.
func (s *Session) readMembers(clusterMap *cluster.Map, record wire.RecordID, choice wire.ValueChoice) []*wire.Reply {
	replies, replyCount := make([]*wire.Reply, clusterMap.GroupSize), 0
	fanOut{
		session: s,
		servers: getMembers(clusterMap, clusterMap.GetPartition(record)),
		getRequest: func(int) *wire.Request {
			return &wire.Request{Kind: wire.KindRead, Map: clusterMap.ID(), Record: record, ValueChoice: choice}
		},
		handleReply: func(member int, reply *wire.Reply) {
			if replies[member] = reply; reply != nil {
				replyCount++
			}
		},
		isSufficient: func() bool { return replyCount >= clusterMap.Thresholds().Exclusion },
		gracePeriod:  silenceTimeout,
	}.run()
	return replies
}

// verifyStore checks that a server which has acknowledged version also reports it, and records lag if it does not.
func (a *Agent) verifyStore(clusterMap *cluster.Map, server cluster.Server, record wire.RecordID, version wire.Version) error {
	reply, err := a.call(server, &wire.Request{Kind: wire.KindRead, Map: clusterMap.ID(), Record: record, Cursor: version})
	if err != nil {
		return fmt.Errorf("%w: %w", errTargetFailed, err)
	}
	if reply.State == wire.StateActive && !holdsVersion(reply.Committed, reply.Versions, version) {
		a.getWatch(server.ID).evidence.recordLag(a.env.Now())
		return fmt.Errorf("%w: server %s does not report a version that it acknowledged", errTargetFailed, server.ID)
	}
	return nil
}
