package records

import (
	"time"

	"pickett.example/maskstore/internal/history"
)

// HistoryReport is the JSON form of a History, for the gateway and the command.
type HistoryReport struct {
	IsComplete bool               `json:"complete"`
	Since      time.Time          `json:"since,omitzero"`
	Gaps       []history.Interval `json:"gaps,omitempty"`
	Versions   []reportedVersion  `json:"versions"`
	Next       string             `json:"next,omitempty"`
}

type reportedVersion struct {
	Version string `json:"version"`
	HistoryEntry
}

// NewHistoryReport converts a result of ReadHistory.
func NewHistoryReport(found History, isComplete bool) HistoryReport {
	report := HistoryReport{IsComplete: isComplete, Since: found.Since, Gaps: found.Gaps, Versions: []reportedVersion{}}
	for _, entry := range found.Entries {
		report.Versions = append(report.Versions, reportedVersion{entry.Version.String(), entry})
	}
	if !found.Next.IsZero() {
		report.Next = found.Next.String()
	}
	return report
}
