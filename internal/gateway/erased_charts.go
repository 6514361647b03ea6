package gateway

import (
	"fmt"
	"sync/atomic"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/erasurelist"
	"pickett.example/maskstore/internal/records/stateformat"
)

// erasureCache has the last version of the list of erasures that a request has decoded.
type erasureCache struct {
	last atomic.Pointer[cachedErasures]
}

type cachedErasures struct {
	erasurelist.Erasures
	version maskstore.Version
}

// isChartErased reports whether import skips the chart with patientID. readList is ReadIfNeeded for records.ErasuresKey.
func (c *erasureCache) isChartErased(
	patientID string, readList func(needsValue func(records.Metadata) bool) (records.Metadata, []byte, error),
) (bool, error) {
	list := c.last.Load()
	isOutdated := func(metadata records.Metadata) bool { return list == nil || list.version != metadata.Version }
	metadata, value, err := readList(isOutdated)
	if err != nil || !metadata.Exists {
		return false, err
	}
	if isOutdated(metadata) {
		list = &cachedErasures{version: metadata.Version}
		if _, err := stateformat.DecodeValue(value, list.DecodeStored); err != nil {
			return false, fmt.Errorf(`%w: the list of erasures is damaged; the administrator replaces it with "maskstore erase repeat"`,
				maskstore.ErrUnavailable)
		}
		c.last.Store(list)
	}
	return list.HasPatient(patientID), nil
}
