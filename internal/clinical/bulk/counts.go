package bulk

import "fmt"

// Outcome is the effect of an import or a restore on one record.
type Outcome string

// Every outcome but OutcomeStored means that the record was skipped and kept its value.
const (
	OutcomeStored    Outcome = "stored"
	OutcomeIdentical Outcome = "identical" // it needs no change
	OutcomeEdited    Outcome = "edited"    // it keeps a client's edit or deletion, or a conflict
	OutcomeImported  Outcome = "imported"  // it keeps an imported value that differs from the backup's
	OutcomeErased    Outcome = "erased"    // it was erased after the backup began
)

// Counts are the numbers of records by Outcome. Skipped is the sum of those that follow it.
type Counts struct {
	Stored           int64 `json:"stored"`
	Skipped          int64 `json:"skipped"`
	SkippedIdentical int64 `json:"skippedIdentical"`
	SkippedEdited    int64 `json:"skippedEdited"`
	SkippedImported  int64 `json:"skippedImported"`
	SkippedErased    int64 `json:"skippedErased,omitempty"`
	// Marked are those of SkippedEdited that may be another person's in the backup, and read as incomplete if they may lack entries.
	Marked int64 `json:"marked,omitempty"`
}

// AddOutcome counts one record.
func (c *Counts) AddOutcome(outcome Outcome) {
	switch outcome {
	case OutcomeStored:
		c.Stored++
		return
	case OutcomeIdentical:
		c.SkippedIdentical++
	case OutcomeEdited:
		c.SkippedEdited++
	case OutcomeImported:
		c.SkippedImported++
	case OutcomeErased:
		c.SkippedErased++
	}
	c.Skipped++
}

// AddCounts adds other to c.
func (c *Counts) AddCounts(other Counts) {
	c.Stored += other.Stored
	c.Skipped += other.Skipped
	c.SkippedIdentical += other.SkippedIdentical
	c.SkippedEdited += other.SkippedEdited
	c.SkippedImported += other.SkippedImported
	c.SkippedErased += other.SkippedErased
	c.Marked += other.Marked
}

// DescribeInterruption adds the counts to err, unless that is nil.
func (c *Counts) DescribeInterruption(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("stopped after %d records (%d stored, %d skipped); run the command again to continue: %w", c.Stored+c.Skipped, c.Stored, c.Skipped, err)
}
