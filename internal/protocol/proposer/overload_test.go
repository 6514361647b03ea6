package proposer

import (
	"errors"
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// overloadedEnvironment is a client that refuses every Prepare without sending it.
type overloadedEnvironment struct{ scriptedEnvironment }

func (*overloadedEnvironment) Prepare(wire.RecordID, register.PrepareOptions) (register.PrepareResult, error) {
	return register.PrepareResult{}, fmt.Errorf("%w: %w", register.ErrUnavailable, register.ErrOverloaded)
}

func TestRefusedWriteSendsNoRequest(t *testing.T) {
	env := &overloadedEnvironment{}
	_, err := Write(env, Request{IsUnconditional: true})
	if !errors.Is(err, register.ErrUnavailable) || len(env.ticketRequests) > 0 {
		t.Fatalf("error is %v and ticket requests are %+v, expected ErrUnavailable and none", err, env.ticketRequests)
	}
}
