package remote

import (
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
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
	default:
		expectedCount = len(request.ReportTerms.Partitions)
	}
	if reply.Terms == nil || len(reply.Terms.Reports) != expectedCount {
		return fmt.Errorf("reply does not have the expected %d term reports", expectedCount)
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
func (c *Caller) FindPartitionsWithoutFloors(clusterMap *cluster.Map) (lacksFloors []bool) {
	lacksFloors = slices.Repeat([]bool{clusterMap.UsesBallots()}, clusterMap.PartitionCount)
	if !clusterMap.UsesBallots() {
		return lacksFloors
	}
	floorCounts := make([]int, clusterMap.PartitionCount)
	requests := make([]*wire.Request, len(clusterMap.Servers))
	c.RunFanOut(FanOut{
		Servers: clusterMap.Servers,
		GetRequest: func(index int) *wire.Request {
			requests[index] = NewReportTermsRequest(clusterMap.GetPartitionsOf(clusterMap.Servers[index].ID))
			requests[index].Map = clusterMap.ID()
			return requests[index]
		},
		HandleReply: func(index int, reply *wire.Reply) {
			for position, partition := range requests[index].ReportTerms.Partitions {
				if reply != nil && reply.Terms.Reports[position].State == wire.TermFloored {
					floorCounts[partition]++
					lacksFloors[partition] = floorCounts[partition] < clusterMap.Thresholds().WriteQuorum
				}
			}
		},
		IsComplete: func() bool { return !slices.Contains(lacksFloors, true) },
	})
	return lacksFloors
}
