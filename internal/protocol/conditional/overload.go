package conditional

import (
	"errors"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// maxRefusalBackoff bounds the random wait before a refused step is repeated. A refusal costs the servers nothing.
const maxRefusalBackoff = 100 * time.Millisecond

// retryingEnvironment repeats the steps that an overloaded client refuses, once the value has been proposed and
// an error would leave the outcome unknown. An earlier refusal ends the call without effect, which sheds load.
type retryingEnvironment struct {
	Environment
	hasProposed *bool
}

func (e retryingEnvironment) Read(id wire.RecordID, options register.ReadOptions) (register.ReadResult, error) {
	return retryStep(e, func() (register.ReadResult, error) { return e.Environment.Read(id, options) })
}

func (e retryingEnvironment) Write(id wire.RecordID, options register.WriteOptions) (register.WriteResult, error) {
	return retryStep(e, func() (register.WriteResult, error) { return e.Environment.Write(id, options) })
}

func retryStep[T any](e retryingEnvironment, runStep func() (T, error)) (T, error) {
	for {
		result, err := runStep()
		if !*e.hasProposed || !errors.Is(err, register.ErrOverloaded) {
			return result, err
		}
		if sleepErr := e.Sleep(time.Duration(e.Random() % uint64(maxRefusalBackoff))); sleepErr != nil {
			return result, fmt.Errorf("%w: %w", err, sleepErr)
		}
	}
}
