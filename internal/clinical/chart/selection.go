package chart

import (
	"fmt"

	"pickett.example/maskstore/internal/records"
)

// MaxSelectedCount is the number of charts that one request of the change feed can select.
const MaxSelectedCount = 1000

// NewChangesRequest selects the lists of the charts with patientIDs, or all records if there is none.
// An error wraps records.ErrInvalidKey.
func NewChangesRequest(cursor string, patientIDs []string) (records.ChangesRequest, error) {
	request := records.ChangesRequest{Cursor: cursor, ListChartKeys: ListKeys}
	if len(patientIDs) > MaxSelectedCount {
		return request, fmt.Errorf("%w: got %d patient IDs, expected at most %d", records.ErrInvalidKey, len(patientIDs), MaxSelectedCount)
	}
	for _, patientID := range patientIDs {
		keys, err := ListKeys(patientID)
		if err != nil {
			return request, err
		}
		request.SelectedKeys = append(request.SelectedKeys, keys...)
	}
	return request, nil
}
