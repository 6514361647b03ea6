package remote

import (
	"errors"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/task"
)

// NewReportTermsRequest returns a ReportTerms without a map ID. Without partitions it asks only for the server's counts.
func NewReportTermsRequest(partitions []uint32) *wire.Request {
	return &wire.Request{Kind: wire.KindReportTerms, ReportTerms: &wire.ReportTermsRequest{Partitions: partitions}}
}

// NewSetFloorRequest returns a SetFloor without a map ID.
func NewSetFloorRequest(bootID uint64, floors []wire.PartitionTerm) *wire.Request {
	return &wire.Request{Kind: wire.KindSetFloor, SetFloor: &wire.SetFloorRequest{BootID: bootID, Terms: floors}}
}

// validateTermsReply requires one report for each partition of request, which shows the effect of request.
func validateTermsReply(request *wire.Request, reply *wire.Reply) error {
	var terms []wire.PartitionTerm
	expectedCount := 0
	switch request.Kind {
	case wire.KindAdvance:
		terms = request.Advance.Terms
		expectedCount = len(terms)
	case wire.KindSetFloor:
		terms = request.SetFloor.Terms
		expectedCount = len(terms)
	case wire.KindReinstate:
		expectedCount = len(request.Reinstate.Partitions)
	default:
		expectedCount = len(request.ReportTerms.Partitions)
	}
	if reply.Terms == nil || len(reply.Terms.Reports) != expectedCount {
		return fmt.Errorf("reply does not have the expected %d term reports", expectedCount)
	}
	if request.Kind == wire.KindReinstate && slices.ContainsFunc(reply.Terms.Reports, wire.TermReport.IsReinstatable) {
		return errors.New("a partition is still reinstatable after a Reinstate")
	}
	for index, sent := range terms {
		report := reply.Terms.Reports[index]
		hasFloor := report.State == wire.TermFloored && report.Floor >= sent.Term
		if report.Term < sent.Term || (request.Kind == wire.KindSetFloor && !hasFloor) {
			return fmt.Errorf("partition %d has term %d and floor %d after a request for %d",
				sent.Partition, report.Term, report.Floor, sent.Term)
		}
	}
	return nil
}

// FindPartitionsWithoutFloors reports, for each partition, whether fewer members than a write quorum confirm a floor.
// It asks about none of skipped, and reports false for those.
func (c *Caller) FindPartitionsWithoutFloors(clusterMap *cluster.Map, skipped ...uint32) (lacksFloors []bool) {
	lacksFloors = slices.Repeat([]bool{true}, clusterMap.PartitionCount)
	for _, partition := range skipped {
		lacksFloors[partition] = false
	}
	floorCounts := make([]int, clusterMap.PartitionCount)
	isOpen := func(partition uint32) bool { return lacksFloors[partition] }
	c.visitTermStates(clusterMap, isOpen, func(_ cluster.Server, partition uint32, state wire.TermState) {
		if state == wire.TermFloored {
			floorCounts[partition]++
			lacksFloors[partition] = floorCounts[partition] < clusterMap.Thresholds().WriteQuorum
		}
	})
	return lacksFloors
}

// FetchTermStates returns, for each of partitions, the states that its members report, by their IDs.
func (c *Caller) FetchTermStates(clusterMap *cluster.Map, partitions []uint32) map[uint32]map[string]wire.TermState {
	states := make(map[uint32]map[string]wire.TermState, len(partitions))
	for _, partition := range partitions {
		states[partition] = map[string]wire.TermState{}
	}
	isSelected := func(partition uint32) bool { return states[partition] != nil }
	c.visitTermStates(clusterMap, isSelected, func(server cluster.Server, partition uint32, state wire.TermState) {
		states[partition][server.ID] = state
	})
	return states
}

func (c *Caller) visitTermStates(clusterMap *cluster.Map, isSelected func(uint32) bool, visit func(cluster.Server, uint32, wire.TermState)) {
	c.visitPartitionBatches(clusterMap, clusterMap.Servers, isSelected, func(server cluster.Server, partitions []uint32) error {
		request := NewReportTermsRequest(partitions)
		request.Map = clusterMap.ID()
		reply, err := c.Call(server, request)
		if err != nil {
			return err
		}
		for index, partition := range partitions {
			visit(server, partition, reply.Terms.Reports[index].State)
		}
		return nil
	})
}

// SetFloors sends each server in bootIDs the floor term for those of its partitions that isSelected accepts.
// It ignores failures.
func (c *Caller) SetFloors(clusterMap *cluster.Map, bootIDs map[string]uint64, term uint64, isSelected func(uint32) bool) {
	servers := slices.DeleteFunc(slices.Clone(clusterMap.Servers), func(server cluster.Server) bool {
		_, hasBootID := bootIDs[server.ID]
		return !hasBootID
	})
	c.visitPartitionBatches(clusterMap, servers, isSelected, func(server cluster.Server, partitions []uint32) error {
		floors := make([]wire.PartitionTerm, len(partitions))
		for index, partition := range partitions {
			floors[index] = wire.PartitionTerm{Partition: partition, Term: term}
		}
		request := NewSetFloorRequest(bootIDs[server.ID], floors)
		request.Map = clusterMap.ID()
		_, err := c.Call(server, request)
		return err
	})
}

// termBatchSize partitions of each member of a group fit through a link of 256 kbit/s within CallTimeout.
const termBatchSize = 512

// visitPartitionBatches calls visit with consecutive batches of each server's selected partitions, until that fails.
// The servers proceed concurrently.
func (c *Caller) visitPartitionBatches(
	clusterMap *cluster.Map, servers []cluster.Server, isSelected func(uint32) bool, visit func(cluster.Server, []uint32) error,
) {
	isSkipped := func(partition uint32) bool { return !isSelected(partition) }
	// RunEach fails only when the environment stops.
	_ = task.RunEach(task.NewSemaphore(c.env, len(servers)), servers, func(server cluster.Server) error {
		for batch := range slices.Chunk(slices.Clone(clusterMap.GetPartitionsOf(server.ID)), termBatchSize) {
			batch = slices.DeleteFunc(batch, isSkipped)
			if len(batch) > 0 && visit(server, batch) != nil {
				break
			}
		}
		return nil
	})
}
