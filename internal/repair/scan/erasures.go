package scan

import (
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/verdict"
)

// completeErasures stores on the group each erasure that some listing has, unless b+1 members list it as committed.
// A vote would ignore such a copy. After a failure the copy remains, and a later scan finds it again.
func (s *Pager) completeErasures(listings []*wire.Reply, end wire.RecordID) {
	isForger := make([]bool, len(listings)) // Each liar costs one verification.
	for record, entries := range verdict.IterateRecords(listings, end) {
		for index, entry := range entries {
			if entry == nil || isForger[index] {
				continue
			}
			highest := verdict.GetHighestVersion(entry)
			if !highest.IsErasure() || countCommitters(entries[:s.Rule.GroupSize], highest) >= s.Rule.Vouch {
				continue
			}
			if isForger[index] = !s.clusterMap.ProvesErasure(record, highest); isForger[index] {
				continue
			}
			catchUp := NewCatchUpRule(s.clusterMap, s.Partition, verdict.NoMember)
			options := register.ReadOptions{CatchUp: &catchUp, Map: s.clusterMap.ID(), Erasure: &highest}
			if _, err := s.replicator.env.Read(record, options, remote.CallTimeout); err != nil {
				return
			}
			break
		}
	}
}

func countCommitters(entries []*wire.ListEntry, version wire.Version) (count int) {
	for _, entry := range entries {
		if entry != nil && entry.Committed == version {
			count++
		}
	}
	return count
}
