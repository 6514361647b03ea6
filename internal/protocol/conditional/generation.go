package conditional

import (
	"errors"
	"fmt"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// firstEpoch is the epoch in which a cluster is activated.
const firstEpoch = 1

// generationEnvironment fails every step once settle or recover has begun a generation after the call's first read.
// The registers may then have lost writes, so they prove nothing about the call's earlier steps.
type generationEnvironment struct {
	Environment
	epoch uint64 // of the first read, or 0 before it
}

func (e *generationEnvironment) Read(id wire.RecordID, options register.ReadOptions) (register.ReadResult, error) {
	result, err := e.Environment.Read(id, options)
	switch {
	case err != nil:
	case result.UsesBallots:
		return register.ReadResult{}, fmt.Errorf("%w: %w", register.ErrUnavailable, register.ErrProtocolChanged)
	case e.epoch == 0:
		e.epoch = result.Epoch
	case result.Generation > e.epoch:
		return register.ReadResult{}, fmt.Errorf("%w: %w", register.ErrUnavailable, register.ErrGenerationChanged)
	}
	return result, err
}

func (e *generationEnvironment) Write(id wire.RecordID, options register.WriteOptions) (register.WriteResult, error) {
	options.Epoch = e.epoch
	return e.Environment.Write(id, options)
}

func (e *generationEnvironment) StartWrite(id wire.RecordID, options register.WriteOptions) {
	options.Epoch = e.epoch
	e.Environment.StartWrite(id, options)
}

// CanRestart reports whether a new generation has ended an attempt before it proposed its value.
func CanRestart(err error) bool {
	return errors.Is(err, register.ErrGenerationChanged) && errors.Is(err, register.ErrUnavailable)
}
