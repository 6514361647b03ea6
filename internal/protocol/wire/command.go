package wire

// Command is the argument of a request that changes the state of a server's disk or partitions.
// Its reply has only a status. Each command names the state that its sender has seen, so a duplicate has no effect.
type Command interface{ Kind() Kind }

// NewCommandRequest returns the request that carries command.
func NewCommandRequest(mapID MapID, command Command) *Request {
	return &Request{Kind: command.Kind(), Map: mapID, Command: command}
}

// IsCommand reports whether a request of kind k has a Command.
func (k Kind) IsCommand() bool { return k >= KindMarkStaleDisk && k <= KindConfirmCopies }

// MarkStaleDisk says that the data directory is an old copy. Every partition becomes incomplete and keeps its data,
// and the directory takes a new ID. It is accepted under any MapID.
type MarkStaleDisk struct {
	BootID uint64
	// IsIntact says that the directory is as it was when another one replaced it. A ReinstateRequest may then undo the mark.
	IsIntact bool
}

// ChangeDirectoryID makes a directory with DirectoryID take a new one, and keep its states.
// It is accepted under any MapID.
type ChangeDirectoryID struct{ DirectoryID uint64 }

// AcceptDisk says that an agent has compared the DiskPosition with OpeningID, and has found no old disk.
// It is accepted under any MapID.
type AcceptDisk struct{ OpeningID uint64 }

// ResetPartition empties the partition of Record, if that record is incomplete and has Version.
type ResetPartition struct {
	Record  RecordID
	Version Version
}

// MarkIncomplete takes records out of service that a recovery has found disputed.
type MarkIncomplete struct {
	BootID  uint64
	Records []RecordID
}

// ConfirmCopies tells a former member that a recovery has read its copies of Partitions.
type ConfirmCopies struct {
	BootID     uint64
	Partitions []uint32
}

// Kind returns KindMarkStaleDisk.
func (*MarkStaleDisk) Kind() Kind { return KindMarkStaleDisk }

// Kind returns KindChangeDirectoryID.
func (*ChangeDirectoryID) Kind() Kind { return KindChangeDirectoryID }

// Kind returns KindAcceptDisk.
func (*AcceptDisk) Kind() Kind { return KindAcceptDisk }

// Kind returns KindResetPartition.
func (*ResetPartition) Kind() Kind { return KindResetPartition }

// Kind returns KindMarkIncomplete.
func (*MarkIncomplete) Kind() Kind { return KindMarkIncomplete }

// Kind returns KindConfirmCopies.
func (*ConfirmCopies) Kind() Kind { return KindConfirmCopies }

// codeCommand encodes an absent command as if it were empty.
func (c *codec) codeCommand(r *Request) {
	command := r.Command
	if command == nil {
		command = newCommand(r.Kind)
	}
	switch command := command.(type) {
	case *MarkStaleDisk:
		c.codeUint64(&command.BootID)
		c.codeTrailingFlag(&command.IsIntact)
	case *ChangeDirectoryID:
		c.codeUint64(&command.DirectoryID)
	case *AcceptDisk:
		c.codeUint64(&command.OpeningID)
	case *ResetPartition:
		c.codeArray(command.Record[:])
		c.codeVersion(&command.Version)
	case *MarkIncomplete:
		c.codeUint64(&command.BootID)
		c.codeRecordIDs(&command.Records, MaxFrameBytes)
	case *ConfirmCopies:
		c.codeUint64(&command.BootID)
		c.codePartitions(&command.Partitions)
	}
	if c.isDecoding {
		r.Command = command
	}
}

// newCommand requires that kind.IsCommand.
func newCommand(kind Kind) Command {
	switch kind {
	case KindMarkStaleDisk:
		return new(MarkStaleDisk)
	case KindChangeDirectoryID:
		return new(ChangeDirectoryID)
	case KindAcceptDisk:
		return new(AcceptDisk)
	case KindResetPartition:
		return new(ResetPartition)
	case KindMarkIncomplete:
		return new(MarkIncomplete)
	default:
		return new(ConfirmCopies)
	}
}
