package simulation

import "time"

const (
	steadyWriteInterval = 200 * time.Millisecond // on average
	steadyWriteTimeout  = 2 * time.Second
)

// startSteadyWriters writes the first record until the run ends. These calls may time out, but they
// must not starve a catch-up, a command or another call, as they could without a quorum of their own.
func (r *run) startSteadyWriters() {
	conditionalRate := drawElement(r.random, 0, 0.5, 1)
	r.hasConditionalWrites = r.hasConditionalWrites || conditionalRate > 0
	clients := []*host{r.addClient(), r.addClient(), r.addClient()}
	var startNext func()
	startNext = func() {
		if client := drawElement(r.random, clients...); r.drawBool(conditionalRate) {
			client.newConditionalCall(r.records[0], nil).start(steadyWriteTimeout)
		} else {
			client.newWrite(r.records[0], 0).startRecorded(steadyWriteTimeout)
		}
		r.schedule(r.drawUniformDuration(2*steadyWriteInterval), startNext)
	}
	startNext()
}
