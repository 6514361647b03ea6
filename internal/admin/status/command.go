package status

import (
	"context"
	"fmt"
	"io"

	"pickett.example/maskstore/internal/clinical/commandlock"
	"pickett.example/maskstore/internal/records"
)

// ReadUnfinishedCommand sets r.UnfinishedCommand or r.CommandError. It reads nothing while the
// cluster cannot serve every partition, which the rest of the report shows.
func (r *Report) ReadUnfinishedCommand(ctx context.Context, reader commandlock.Reader) {
	if !r.clusterMap.IsActivated() || r.Forked || r.BelowQuorumCount > 0 {
		return
	}
	state, err := commandlock.ReadState(records.WithSuspendedPartitions(ctx), reader)
	r.UnfinishedCommand = state.Holder
	if err != nil {
		r.CommandError = err.Error()
	}
}

func (r *Report) writeUnfinishedCommand(output io.Writer) {
	switch {
	case r.UnfinishedCommand != nil:
		fmt.Fprintf(output, "Bulk commands: %v is unfinished; %s.\n", r.UnfinishedCommand, commandlock.Remedy)
	case r.CommandError != "":
		fmt.Fprintf(output, "Bulk commands: unknown, because of this error: %s.\n", r.CommandError)
	}
}
