package agent

import (
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/positions"
)

// orderUnknownDirectory is advanceToLaterDirectory for an entry of release 0.6.0, which has no number and no term
// (docs/recovery.md, "Directory numbers"). The directory is no source until the administrator or another agent has
// accepted it. An agent shows that by raising its terms. The disk is not marked, because that agent may rely on it.
func (a *Agent) orderUnknownDirectory(
	server cluster.Server, watch *watch, saved positions.Entry, status *wire.ControlReply,
) (positions.Entry, error) {
	reply, err := a.Call(server, a.newNumberRequest())
	switch {
	case err != nil:
		return saved, err
	case reply.Terms.BootID != status.BootID:
		return saved, errUncheckedDisk
	case reply.Terms.HasRaisedTerm, a.options.AcceptsUnorderedDisks:
		watch.hasUnorderedDisk = false
		return saved.Advance(status.Position), nil
	case !watch.hasUnorderedDisk:
		watch.hasUnorderedDisk = true
		a.logger.Warn("a server has started with a directory that may precede the one that this agent saw before its upgrade",
			"server", server.ID)
	}
	return saved, errUncheckedDisk
}
