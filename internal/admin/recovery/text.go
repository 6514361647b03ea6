package recovery

import (
	"fmt"
	"strings"
)

// Keys, writers and values are quoted, because a forger chooses them and a terminal would interpret them.

func (s *Settlement) String() string {
	name := s.RecordID
	if s.Key != "" {
		name += fmt.Sprintf(" (key %q)", s.Key)
	}
	var text strings.Builder
	switch {
	case s.IsDecided && s.Version == "" && s.IsSuspended:
		return name + " has no surviving copy, and its partition awaits a restore"
	case s.IsDecided && s.Version == "":
		return name + " does not exist"
	case s.IsDecided:
		return name + " has version " + s.Version
	case s.IsForged:
		fmt.Fprintf(&text, "%s is undecided, and no server holds a genuine version. --delete ends that.", name)
	case s.Candidates == nil:
		return name + " is not settled"
	default:
		fmt.Fprintf(&text, "%s is undecided.", name)
	}
	if len(s.SilentIDs) > 0 {
		fmt.Fprintf(&text, " No answer from %s.", strings.Join(s.SilentIDs, ", "))
	}
	if len(s.UnreadableIDs) > 0 {
		fmt.Fprintf(&text, " Read errors may hide versions on %s.", strings.Join(s.UnreadableIDs, ", "))
	} else if len(s.Candidates) == 0 {
		text.WriteString(" No server holds a version of it.")
	}
	for _, candidate := range s.Candidates {
		text.WriteString("\n\n  " + strings.Join(candidate.formatLines(), "\n    "))
	}
	return text.String() + "\n"
}

func (c Candidate) formatLines() []string {
	evidence := "too few holders to rule out a forgery"
	if c.IsVouched {
		evidence = "enough holders to prove that a client wrote it"
	}
	lines := []string{"Candidate " + c.ID, "version " + c.Version, fmt.Sprintf("held by %s: %s", strings.Join(c.HolderIDs, ", "), evidence)}
	if len(c.CommitterIDs) > 0 {
		lines = append(lines, "reported as acknowledged by "+strings.Join(c.CommitterIDs, ", "))
	}
	switch {
	case c.Problem != "":
		return append(lines, "cannot be chosen: "+c.Problem)
	case c.IsDeleted:
		return append(lines, fmt.Sprintf("deleted by %q", c.Writer))
	case c.Value != nil:
		return append(lines, fmt.Sprintf("written by %q: %q", c.Writer, c.Value))
	}
	return append(lines, fmt.Sprintf("%d bytes written by %q", c.ValueBytes, c.Writer))
}

func (r Record) String() string {
	text := fmt.Sprintf("%-12s  %s", r.Verdict, r.RecordID)
	if r.Key != "" {
		text += fmt.Sprintf("  key %q", r.Key)
	}
	if len(r.HolderIDs) > 0 {
		text += fmt.Sprintf("  version %s on %s", r.Version, strings.Join(r.HolderIDs, ","))
	}
	if len(r.WitnessIDs) > 0 {
		text += "  lost write reported by " + strings.Join(r.WitnessIDs, ",")
	}
	if len(r.DisputerIDs) > 0 {
		text += "  higher version on " + strings.Join(r.DisputerIDs, ",")
	}
	return text
}

// FormatSummary describes the result of a recovery, and names the administrator's next steps.
func FormatSummary(summary Summary, isDryRun bool) string {
	if summary.RecoveredPartitionCount+summary.FailedPartitionCount+summary.SuspendedPartitionCount == 0 {
		return "Every partition is in service. There is nothing to recover."
	}
	verb := "Recovered"
	if isDryRun {
		verb = "Dry run: would recover"
	}
	text := fmt.Sprintf("%s %d partitions. Records: %d current, %d may be stale, %d undecided.",
		verb, summary.RecoveredPartitionCount, summary.CurrentCount, summary.MayBeStaleCount, summary.UndecidedCount)
	if summary.UnprovenPartitionCount > 0 {
		text += fmt.Sprintf("\nIn %d of these partitions, a record that no surviving server holds cannot be listed.", summary.UnprovenPartitionCount)
	}
	if summary.UndecidedCount > 0 {
		text += "\nAn undecided record stays out of service until \"maskstore settle\" decides it."
	}
	if summary.SuspendedPartitionCount > 0 {
		text += fmt.Sprintf("\n%d partitions refuse clients until you restore the latest backup, or run this command with --accept-data-loss.", summary.SuspendedPartitionCount)
	}
	return text
}
