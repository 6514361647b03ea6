package simulation

// Counts say how often something happened, which shows what the seeds really reached.
type Counts map[string]int

// The keys of Counts, besides one for each group size.
const (
	CountEvents               = "events"
	CountSimulatedSeconds     = "simulated seconds"
	CountReads                = "operations: reads"
	CountWrites               = "operations: writes"
	CountEarlierWrites        = "operations: writes by earlier releases"
	CountConditionalWrites    = "operations: conditional writes"
	CountConflicts            = "operations: conflicts"
	CountWinnerUnknown        = "operations: conditional writes with an unknown outcome"
	CountOutlastedRecoveries  = "operations: stopped by the generation of a recover"
	CountOutlastedSettlements = "operations: stopped by the generation of a settle"
	CountAbandoned            = "operations: crashed or timed out"

	CountCrashes      = "faults: process crashes"
	CountPowerLosses  = "faults: power losses"
	CountWipes        = "faults: empty disks"
	CountRollbacks    = "faults: old disks"
	CountCorruptions  = "faults: flipped bits"
	CountBlockFaults  = "faults: zeroed, stale, misdirected and unreadable blocks"
	CountFileFaults   = "faults: removed and replaced files"
	CountFullDisks    = "faults: full disks"
	CountDiskErrors   = "faults: disk errors"
	CountPauses       = "faults: pauses"
	CountLongPauses   = "faults: pauses that outlast a progress check"
	CountAgentCrashes = "faults: agent and administrator crashes"
	CountLinkFaults   = "faults: partitions and held messages"

	CountActivations         = "repair: Activate requests"
	CountBatchCopies         = "repair: copies in batches"
	CountListDigests         = "repair: listings sent as digests"
	CountSketches            = "repair: sketches"
	CountSelectiveListings   = "repair: listings of selected records"
	CountUndecided           = "repair: undecided records"
	CountSettled             = "repair: choices stored by settle"
	CountFences              = "repair: auxiliary registers closed by settle"
	CountRecoveries          = "repair: recoveries past the fault model"
	CountRepeatedSettlements = "repair: runs of settle on a suspended record"
	CountRepeatedRecoveries  = "repair: runs of recover on a suspended partition"
	CountLostWrites          = "repair: writes that no correct server still held"
	CountMissedRecoveries    = "repair: directories emptied after a missed recovery"
	CountSuspects            = "repair: liars named"
	CountFaultyMembers       = "repair: changes that went on without a member"
	CountEpochs              = "repair: new epochs"

	CountConditionalSeeds = "seeds: with conditional writes"
	CountLiveWithQuorum   = "seeds: progress checked with q servers"
	CountLiveWithAll      = "seeds: progress checked with all servers"
)

// Add adds other to c.
func (c Counts) Add(other Counts) {
	for name, count := range other {
		c[name] += count
	}
}
