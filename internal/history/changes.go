package history

import (
	"time"
)

// ChangesPath answers a ChangeQuery with a ChangePage.
const ChangesPath = "/v1/archive/changes"

// MaxChangeCount bounds ChangeQuery.Limit.
const MaxChangeCount = 1 << 16

// ChangeQuery selects the end of one archive's change log.
type ChangeQuery struct {
	// Since is the time before which the caller has all changes. If it is zero, the page has only the log's end.
	Since time.Time `json:"since,omitzero"`
	// InstanceID and Position are those of the archive's previous page, if there is one.
	InstanceID uint64 `json:"instance_id,omitempty"`
	Position   int64  `json:"position,omitempty"`
	// Limit is the number of record IDs at which the page ends, after the current block.
	Limit int `json:"limit"`
}

// ChangePage is the answer to a ChangeQuery.
type ChangePage struct {
	RecordIDs []byte `json:"record_ids,omitempty"` // concatenated
	// InstanceID changes at each start of the archive, which may then have lost the end of its log, or have another one.
	InstanceID uint64 `json:"instance_id"`
	Position   int64  `json:"position"`
	HasMore    bool   `json:"has_more,omitempty"`
	// Horizon, if HasMore is set, is the time after which the remaining pages may have covered writes.
	Horizon time.Time `json:"horizon,omitzero"`
	// Ranges has the periods whose writes the log has, unless they precede OldestTime.
	Ranges     []RangeCoverage `json:"ranges,omitempty"`
	OldestTime time.Time       `json:"oldest_time,omitzero"`
	Time       time.Time       `json:"time"` // of the answer
}
