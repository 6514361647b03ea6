package records

import (
	"context"
	"fmt"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

type restoreKey struct{}

// WithSuspendedPartitions returns a context whose calls may use the partitions that await a restore.
func WithSuspendedPartitions(ctx context.Context) context.Context {
	return context.WithValue(ctx, restoreKey{}, true)
}

// checkSuspension refuses the administrator's other commands, which servers cannot tell from a restore.
// It follows a request, so that the map is current.
func (s *Store) checkSuspension(ctx context.Context, id wire.RecordID) error {
	clusterMap := s.coordinator.Map()
	if clusterMap.Recovery.IsPartitionSuspended(clusterMap.GetPartition(id)) && ctx.Value(restoreKey{}) == nil {
		return fmt.Errorf("%w: %w", register.ErrUnavailable, cluster.ErrAwaitsRestore)
	}
	return nil
}
