package inspect

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
)

const maxPreviewBytes = 80

// WriteText prints the report as a table. With showValues it includes the start of each value.
func (r *Report) WriteText(output io.Writer, showValues bool) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Record %s, partition %d, epoch %d\n\n", r.RecordID, r.Partition, r.Epoch)
	fmt.Fprintln(table, "SERVER\tSITE\tVERDICT\tREPLY")
	for _, replica := range r.Replicas {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", replica.ID, replica.Site, replica.Verdict, replica.formatReply(showValues))
	}
	if r.Vote.Outcome == OutcomeUnavailable {
		fmt.Fprintf(table, "\nVote: no decision. A read needs at least %d matching replies.\n", r.ExclusionCount)
	} else {
		fmt.Fprintf(table, "\nVote: %s\n%d of %d members agree. A read needs %d matching replies, and masks %d faulty members.\n",
			r.Vote.format(showValues), r.Vote.AgreeingCount, len(r.Replicas), r.ExclusionCount, r.Faults)
	}
	return table.Flush()
}

func (r Replica) formatReply(showValues bool) string {
	if r.Error != "" {
		return r.Error
	}
	if len(r.Pending) > 0 {
		return fmt.Sprintf("%s; %d pending", r.format(showValues), len(r.Pending))
	}
	return r.format(showValues)
}

// format quotes the writer and the value, because both are arbitrary bytes that a terminal would interpret.
func (c Content) format(showValues bool) string {
	if c.Version == "" {
		return "no record"
	}
	parts := []string{"version " + c.Version}
	switch {
	case c.ValueProblem != "":
		parts = append(parts, c.ValueProblem)
	case c.Deleted:
		parts = append(parts, fmt.Sprintf("deleted by %q", c.Writer))
	case showValues:
		parts = append(parts, formatPreview(c.Value))
	default:
		parts = append(parts, fmt.Sprintf("%d bytes written by %q", c.ValueBytes, c.Writer))
	}
	return strings.Join(parts, ", ")
}

func formatPreview(value []byte) string {
	preview, suffix := string(value[:min(len(value), maxPreviewBytes)]), ""
	if len(value) > maxPreviewBytes {
		suffix = fmt.Sprintf("... (%d bytes)", len(value))
	}
	if strconv.CanBackquote(preview) && !strings.ContainsFunc(preview, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return "`" + preview + "`" + suffix
	}
	return strconv.Quote(preview) + suffix
}
