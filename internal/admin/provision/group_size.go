package provision

import (
	"fmt"

	"pickett.example/maskstore/internal/protocol/quorum"
)

// GetPreferredGroupSize returns 4b+2, the smallest size at which b silent members leave no record
// undecided after a restart of the others. With no fault to mask, one member is enough.
func GetPreferredGroupSize(faults int) int {
	if faults == 0 {
		return 1
	}
	return 4*faults + 2
}

// GetMinGroupSize returns the smallest size that ValidateGroupSize accepts.
func GetMinGroupSize(faults int) int {
	if ValidateGroupSize(faults, 4*faults+1) == nil {
		return 4*faults + 1
	}
	return GetPreferredGroupSize(faults)
}

// SelectGroupSize returns the preferred size if there are that many sites, and otherwise the smallest one.
func SelectGroupSize(faults, siteCount int) int {
	return max(min(siteCount, GetPreferredGroupSize(faults)), GetMinGroupSize(faults))
}

// ValidateGroupSize checks the size of a new cluster's groups. An existing map may have a size that it refuses.
func ValidateGroupSize(faults, groupSize int) error {
	thresholds, err := quorum.NewThresholds(faults, groupSize)
	if err == nil && thresholds.CanStall() {
		return fmt.Errorf("group size is %d, at which a group with faults=%d can stall permanently after a lost disk and a restart; use %d",
			groupSize, faults, GetPreferredGroupSize(faults))
	}
	return err
}
