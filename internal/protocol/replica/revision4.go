package replica

import (
	"slices"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Revision 4 has no wire.Command. It sends them as variants of Status, Remove and Activate, which this file translates.

// executeRevision4Commands executes the commands in request. isComplete is false if the request has further work.
func (r *Replica) executeRevision4Commands(
	principal access.Principal, request *wire.Request,
) (status wire.Status, isComplete bool) {
	if request.Control == nil {
		return wire.StatusOK, false
	}
	commands := r.translateRevision4(principal.Role, request)
	for _, command := range commands {
		status = wire.StatusForbidden
		if access.IsAuthorized(principal, wire.NewCommandRequest(request.Map, command)) {
			status = r.handleCommand(request.Map, command)
		}
		if status == wire.StatusStorageError {
			return status, true
		}
	}
	return status, len(commands) > 0 && request.Kind != wire.KindStatus
}

func (r *Replica) translateRevision4(role pki.Role, request *wire.Request) (commands []wire.Command) {
	switch control := request.Control; {
	case request.Kind == wire.KindStatus:
		commands = append(commands, &wire.MarkStaleDisk{BootID: control.BootID})
		if control.OldDirectoryID != 0 {
			commands = append(commands, &wire.ChangeDirectoryID{DirectoryID: control.OldDirectoryID})
		}
		commands = append(commands, &wire.AcceptDisk{OpeningID: control.AcceptedOpeningID})
	case request.Kind == wire.KindRemove && control.MarkNumber == 0:
		for _, version := range request.Versions {
			commands = append(commands, &wire.ResetPartition{Record: request.Record, Version: version})
		}
	case request.Kind != wire.KindActivate:
	case len(control.Partitions) == 0 && len(control.Undecided) > 0:
		commands = append(commands, &wire.MarkIncomplete{BootID: control.BootID, Records: slices.Clone(control.Undecided)})
	case role == pki.RoleAdmin && r.confirmsCopies(control):
		commands = append(commands, &wire.ConfirmCopies{BootID: control.BootID, Partitions: slices.Clone(control.Partitions)})
	}
	return commands
}

func (r *Replica) confirmsCopies(activation *wire.ControlRequest) bool {
	r.controlMutex.Lock()
	defer r.controlMutex.Unlock()
	return r.areSuspendedAndLeft(activation.Partitions)
}
