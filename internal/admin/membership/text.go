package membership

import (
	"fmt"
	"io"
	"strings"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/util/progress"
)

// stallInterval is how long a phase may make no progress before a ProgressPrinter says what it waits for.
const stallInterval = 15 * time.Second

// FormatServers returns the IDs and addresses of servers, for a message.
func FormatServers(servers []cluster.Server) string {
	descriptions := make([]string, len(servers))
	for index, server := range servers {
		descriptions[index] = fmt.Sprintf("%s (%s)", server.ID, server.Address)
	}
	return strings.Join(descriptions, ", ")
}

// WriteText prints the plan for an administrator.
func (p Plan) WriteText(output io.Writer) error {
	var text strings.Builder
	if p.IsEmpty() {
		fmt.Fprintf(&text, "Epoch %d already has this membership.\n", p.Epoch)
	}
	writeServers := func(action string, servers []cluster.Server) {
		for _, server := range servers {
			fmt.Fprintf(&text, "  %-6s %s at %s, %s\n", action, server.ID, server.Site, server.Address)
		}
	}
	epoch := p.Epoch
	if p.IsResumed {
		fmt.Fprintf(&text, "Epoch %d: finish the interrupted change\n", epoch)
	}
	if len(p.AddressChanges) > 0 {
		epoch++
		fmt.Fprintf(&text, "Epoch %d: change addresses\n", epoch)
		writeServers("update", p.AddressChanges)
	}
	for index, step := range p.Steps {
		epoch++
		fmt.Fprintf(&text, "Epoch %d: copy %d of %d partition replicas (%.1f%%); receiving servers: %d\n",
			epoch, step.MovedReplicaCount, p.ReplicaCount, 100*float64(step.MovedReplicaCount)/float64(p.ReplicaCount), step.ReceiverCount)
		writeServers("add", step.Added)
		writeServers("remove", step.Removed)
		if index == 0 {
			for _, server := range p.DomainChanges {
				fmt.Fprintf(&text, "  assign %s to region %q and owner %q\n", server.Site, server.Region, server.Owner)
			}
		}
	}
	if p.IsResumed || len(p.Steps) > 0 {
		fmt.Fprintf(&text, "Epoch %d: former members delete their copies\n", epoch+1)
	}
	if p.ClientsNeedMap {
		text.WriteString("Too few servers keep their addresses to tell clients the new ones. Afterwards, copy admin/state/cluster.map over the map_file of every client and gateway, and restart it.\n")
	}
	if p.LacksSpareSource {
		text.WriteString("Warning: these groups have no spare member. Restart no server during the change: a group that also has a failed member may not recover.\n")
	}
	if _, err := io.WriteString(output, text.String()); err != nil {
		return err
	}
	return p.Domains.WriteText(output)
}

// ProgressPrinter prints a line for each phase, and a progress bar if Output is a terminal.
type ProgressPrinter struct {
	Output io.Writer

	last      Progress
	changedAt time.Time
	bar       *progress.Bar
}

// Print has the signature of Options.ReportProgress.
func (p *ProgressPrinter) Print(current Progress) {
	switch {
	case current.Epoch != p.last.Epoch || current.Phase != p.last.Phase:
		p.Close()
		if current.TotalCount == 0 {
			fmt.Fprintf(p.Output, "epoch %d: %s\n", current.Epoch, current.Phase)
		} else {
			fmt.Fprintf(p.Output, "epoch %d: %s, %d partitions\n", current.Epoch, current.Phase, current.TotalCount)
			p.bar = progress.NewBar(p.Output, string(current.Phase), int64(current.TotalCount), "partitions")
		}
		p.changedAt = time.Now()
	case current.DoneCount != p.last.DoneCount:
		p.changedAt = time.Now()
	case time.Since(p.changedAt) >= stallInterval:
		cause := "their previous groups have no write quorum"
		if len(current.WaitingFor) > 0 {
			cause = "check that a repair agent runs, and the servers " + strings.Join(current.WaitingFor, ", ")
		}
		fmt.Fprintf(p.Output, "\nepoch %d: %d partitions make no progress: %s\n", current.Epoch, current.TotalCount-current.DoneCount, cause)
		p.changedAt = time.Now()
	}
	if p.last = current; p.bar != nil {
		_ = p.bar.Set(current.DoneCount) // A failure to draw does not concern the change.
	}
}

// Close ends the current progress bar.
func (p *ProgressPrinter) Close() {
	if p.bar != nil && !p.bar.IsFinished() {
		_ = p.bar.Exit()
	}
	p.bar = nil
}
