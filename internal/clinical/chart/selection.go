package chart

import (
	"fmt"

	"pickett.example/maskstore/internal/records"
)

// MaxSelectedCount is the number of charts that one request of the change feed can select.
const MaxSelectedCount = 1000

// ListSelectedKeys returns the results of ListKeys for all patientIDs. An error wraps records.ErrInvalidKey.
func ListSelectedKeys(patientIDs []string) (keys []string, err error) {
	if len(patientIDs) > MaxSelectedCount {
		return nil, fmt.Errorf("%w: got %d patient IDs, expected at most %d", records.ErrInvalidKey, len(patientIDs), MaxSelectedCount)
	}
	for _, patientID := range patientIDs {
		chartKeys, err := ListKeys(patientID)
		if err != nil {
			return nil, err
		}
		keys = append(keys, chartKeys...)
	}
	return keys, nil
}
