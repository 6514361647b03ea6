package remote

import "pickett.example/maskstore/internal/protocol/wire"

// translateToRevision4 returns the form of request that every server understands under a map without ballots.
func translateToRevision4(request *wire.Request) *wire.Request {
	translated := &wire.Request{Kind: wire.KindStatus, Map: request.Map, Control: &wire.ControlRequest{}}
	switch command := request.Command.(type) {
	case *wire.MarkStaleDisk:
		translated.Control.BootID = command.BootID
	case *wire.ChangeDirectoryID:
		translated.Control.OldDirectoryID = command.DirectoryID
	case *wire.AcceptDisk:
		translated.Control.AcceptedOpeningID = command.OpeningID
	case *wire.ResetPartition:
		translated.Kind = wire.KindRemove
		translated.Record = command.Record
		translated.Versions = []wire.Version{command.Version}
	case *wire.MarkIncomplete:
		translated.Kind = wire.KindActivate
		translated.Control = &wire.ControlRequest{BootID: command.BootID, Undecided: command.Records}
	case *wire.ConfirmCopies:
		translated.Kind = wire.KindActivate
		translated.Control = &wire.ControlRequest{BootID: command.BootID, Partitions: command.Partitions}
	default:
		return request
	}
	return translated
}
