package audit

import (
	"encoding/json"
	"time"
)

// formatVersion is the value of Entry.Format.
const formatVersion = 1

// The outcomes that are not the code of an HTTP error.
const (
	OutcomeOK      = "ok"
	OutcomeStarted = "started"
)

// OutcomeUnavailable is the error code of a request that was refused because its entry could not be written.
const OutcomeUnavailable = "audit_log_unavailable"

// operationResume is the operation of the entry with which CheckHealth tests the log.
const operationResume = "resume"

// Entry is one line of the log. Its JSON names are a stored format, which docs/gateway.md describes.
// The log sets Format, ID and Time.
type Entry struct {
	Format        int       `json:"format"`
	ID            string    `json:"id"` // the same in all copies of an entry that was written again
	Time          time.Time `json:"time"`
	Client        string    `json:"client"`
	Address       string    `json:"address"`
	Operation     string    `json:"operation"`
	IsConditional bool      `json:"conditional,omitempty"`
	Record        string    `json:"record"` // the record ID, never the key
	Version       string    `json:"version,omitempty"`
	Outcome       string    `json:"outcome"`
	// CorrectedID names an entry that may be in the log although its request was refused.
	CorrectedID string `json:"corrects,omitempty"`
}

func (e Entry) encodeLine() []byte {
	text, _ := json.Marshal(e) // It fails only for a year beyond 9999.
	return append(text, '\n')
}

// newCorrection returns the entry that says that the request of e was refused.
func (e Entry) newCorrection() Entry {
	e.CorrectedID = e.ID
	e.Version = ""
	e.Outcome = OutcomeUnavailable
	return e
}
