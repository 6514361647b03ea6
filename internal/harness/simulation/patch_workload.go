package simulation

import (
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// patchSeedInterval separates the seeds that add patches to their workload.
const patchSeedInterval = 4

// startPatchClients adds bursts of patches, Updates and blind writes to the run's other operations.
func (r *run) startPatchClients(w workload) {
	r.counts[CountPatchSeeds]++
	r.hasConditionalWrites = true
	r.queues.hasDivergentClocks = r.drawBool(0.1)
	clients := []*host{r.addClient(), r.addClient(), r.addClient()}
	r.clients = append(r.clients, clients...)
	w.pauseRate /= 2
	w.meanThinkTime = r.drawDuration(5*time.Millisecond, time.Second)
	for range 1 + r.random.IntN(2) {
		record, writer := drawElement(r.random, r.records...), drawElement(r.random, clients...)
		r.scheduleOn(writer, r.drawUniformDuration(r.duration/2), func() { r.preparePatchBurst(writer, clients, record, w) })
	}
}

// preparePatchBurst mostly writes the record until it exists. Some bursts begin on whatever there is, such as an import.
func (r *run) preparePatchBurst(writer *host, clients []*host, record *record, w workload) {
	e := writer.newRead(record, register.ReadOptions{})
	if r.drawBool(0.8) {
		e = writer.newWrite(record, 0)
	}
	e.onDone = func() {
		if !record.existsAt(e.version) && r.drawBool(0.9) {
			r.preparePatchBurst(writer, clients, record, w)
		} else {
			r.startPatchBurst(clients, record, w)
		}
	}
	r.operations = append(r.operations, e.startRecorded(0))
}

func (r *run) startPatchBurst(clients []*host, record *record, w workload) {
	spread, refusalPercent := r.drawDuration(time.Millisecond, 300*time.Millisecond), drawElement[uint64](r.random, 0, 20, 50)
	schedule := func(count int, delay time.Duration, start func(client *host)) {
		for range count {
			client := drawElement(r.random, clients...)
			r.scheduleOn(client, r.drawUniformDuration(delay), func() { start(client) })
		}
	}
	drawTimeout := func() time.Duration { return drawElement(r.random, 0, 0, 0, 300*time.Millisecond, 10*time.Second) }
	patchCount, paddingBytes := 3+r.random.IntN(5), 0
	// Four of these fill a batch, so turns have series of them. Below 100 Mbit/s, their announcements take seconds.
	if r.seed%3 == 0 && r.bottleneck.timePerByte <= 80*time.Nanosecond {
		patchCount, paddingBytes = 3*patchCount, 14_000
	}
	schedule(patchCount, spread, func(client *host) {
		c := client.newPatchCall(record)
		c.paddingBytes = paddingBytes
		c.isRefused = func(state uint64) bool { return state%100 < refusalPercent }
		if r.seed%8 == 4 && !r.hasSmallTables() {
			c.repetition = &repetition{id: r.random.Uint64() | 1}
		}
		r.addQueueFaults(c.queuedCall, w)
		r.operations = append(r.operations, c.start(drawTimeout()).progress)
	})
	schedule(drawElement(r.random, 0, 0, 1, 2), spread, func(client *host) {
		c := client.newQueuedUpdate(record)
		r.addQueueFaults(c, w)
		r.operations = append(r.operations, c.start(drawTimeout()).progress)
	})
	schedule(drawElement(r.random, 0, 0, 1, 2), spread+w.meanThinkTime, func(client *host) {
		r.startWriteSequence(drawElement(r.random, 1, 1, 4), func() *execution { return client.newWrite(record, 0).startRecorded(0) })
	})
	schedule(r.random.IntN(3), spread+w.meanThinkTime, func(client *host) {
		r.operations = append(r.operations, client.newRead(record, register.ReadOptions{}).startRecorded(0))
	})
	if r.drawBool(0.03) {
		// These overtake a patch whose caller is paused.
		const writeCount = 70
		schedule(1, spread, func(client *host) {
			r.startWriteSequence(writeCount, func() *execution { return client.newConditionalCall(record, nil).start(0).progress })
		})
	}
}

// startWriteSequence starts each write when the last has ended.
func (r *run) startWriteSequence(count int, start func() *execution) {
	e := start()
	r.operations = append(r.operations, e)
	onDone := e.onDone
	e.onDone = func() {
		if onDone != nil {
			onDone()
		}
		if count > 1 && r.isFaulty {
			r.startWriteSequence(count-1, start)
		}
	}
}

// addQueueFaults pauses and crashes a call before its steps and its requests to the queue.
func (r *run) addQueueFaults(c *queuedCall, w workload) {
	r.addStepFaults(c.conditionalCall, w)
	c.beforeBroadcast = func(*wire.Request) int {
		const requestCount = 10
		if r.isFaulty && r.drawBool(w.pauseRate) {
			_ = c.Sleep(r.drawDuration(w.meanThinkTime/100, 3*w.meanThinkTime)) // The next step reports the error.
		}
		if r.isFaulty && r.drawBool(w.crashRate/requestCount) {
			return r.random.IntN(r.thresholds.GroupSize + 1)
		}
		return noCrash
	}
}
