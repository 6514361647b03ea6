package remote

import (
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// routineEnvironment sets wire.Request.IsRoutine in every request that would be an inspection.
type routineEnvironment struct{ Environment }

// NewRoutineCaller returns a Caller and its Environment, whose requests are no inspections and so cost clients no round.
// Their replies must never lead to an Activate or a Remove. Both Callers share what they know about the servers.
func (c *Caller) NewRoutineCaller() (*Caller, Environment) {
	routine := *c
	routine.env = routineEnvironment{c.env}
	return &routine, routine.env
}

func (e routineEnvironment) Send(server cluster.Server, request *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	switch request.Kind {
	case wire.KindSummarize, wire.KindSketch, wire.KindList, wire.KindRead:
		request = new(*request)
		request.IsRoutine = true
	}
	e.Environment.Send(server, request, timeout, done)
}

func (e routineEnvironment) Read(record wire.RecordID, options register.ReadOptions, timeout time.Duration) (register.ReadResult, error) {
	options.IsRoutine = true
	return e.Environment.Read(record, options, timeout)
}
