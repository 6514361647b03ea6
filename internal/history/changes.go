package history

import (
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// ChangesPath answers a ChangeQuery with a ChangePage.
const ChangesPath = "/v1/archive/changes"

// MaxChangeCount bounds ChangeQuery.Limit.
const MaxChangeCount = 1 << 16

// ChangeQuery selects the end of one archive's change log.
type ChangeQuery struct {
	// Since is the time before which the caller has all changes. If it is zero, the page has only the log's end.
	Since time.Time `json:"since,omitzero"`
	// LogPosition is that of the archive's previous page, if there is one.
	LogPosition LogPosition `json:"position"`
	// Limit is the number of record IDs at which the page ends, after the current block.
	Limit int `json:"limit"`
}

// ChangePage is the answer to a ChangeQuery.
type ChangePage struct {
	RecordIDs   []byte      `json:"record_ids,omitempty"` // concatenated
	LogPosition LogPosition `json:"position"`
	HasMore     bool        `json:"has_more,omitempty"`
	// Horizon, if HasMore is set, is the time after which the remaining pages may have covered writes.
	Horizon time.Time `json:"horizon,omitzero"`
	// Ranges has the periods whose writes the log has, unless they precede OldestTime.
	Ranges     []RangeCoverage `json:"ranges,omitempty"`
	OldestTime time.Time       `json:"oldest_time,omitzero"`
	Time       time.Time       `json:"time"` // of the answer
	Retention  time.Duration   `json:"retention"`
	// FollowedRanges are those whose coverage the archive may still extend.
	FollowedRanges wire.RecordRanges `json:"followed_ranges"`
	// RecoveredEpoch is that of the archive's map.
	RecoveredEpoch uint64 `json:"recovered_epoch,omitempty"`
}
