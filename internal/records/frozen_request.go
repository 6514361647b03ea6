package records

import (
	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// findFrozenCopy looks for a copy of the request that took effect before the activation of ballots,
// and so has no entry in the request table.
func (w *write) findFrozenCopy() (version wire.Version, isFound bool, err error) {
	client := w.env.store.coordinator
	if w.RequestID == "" || !client.Map().HasFrozenLogs() {
		return version, false, nil
	}
	request := conditional.FrozenRequest{Record: w.id, ID: w.computeLogTag(), Expected: w.Condition.OnlyVersion}
	logIDs := request.ListLogIDs()
	logs := make([]register.ReadResult, len(logIDs))
	reads, ctx := errgroup.WithContext(coordinator.WithTrace(w.env.ctx, nil))
	for index, id := range logIDs {
		reads.Go(func() (err error) {
			logs[index], err = client.Read(ctx, id, register.ReadOptions{IsRegular: true})
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return version, false, err
	}
	for _, log := range logs {
		version, isFound, err = request.FindInLog(log)
		if err != nil {
			return version, false, register.SetOutcome(register.ErrOutcomeUnknown, err)
		}
		if isFound {
			break
		}
	}
	return version, isFound, nil
}
