package durability

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/clustertest"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
)

var settleRoundCount = flag.Int("settle-rounds", 2, "runs of settle under writers of two releases")

// editLog has the outcome of each attempt to add an entry. It is safe for concurrent use.
type editLog struct {
	mutex         sync.Mutex
	outcomes      map[string]error
	successCounts map[string]int // by release
}

func (l *editLog) runEditor(ctx context.Context, e editor, release string, index int) {
	for attempt := 0; clock.Sleep(ctx, 5*time.Millisecond); attempt++ {
		value, version, err := e.getRecord(ctx)
		if err != nil {
			continue
		}
		entry := fmt.Sprint(release, index, "-", attempt)
		err = e.putIf(ctx, version, appendEntry(value, entry))
		l.mutex.Lock()
		l.outcomes[entry] = err
		if err == nil {
			l.successCounts[release]++
		}
		l.mutex.Unlock()
	}
}

// waitForSuccesses returns once each release has made count more edits.
func (l *editLog) waitForSuccesses(ctx context.Context, count int) {
	l.mutex.Lock()
	clear(l.successCounts)
	l.mutex.Unlock()
	for isDone := false; !isDone && clock.Sleep(ctx, time.Millisecond); {
		l.mutex.Lock()
		isDone = min(l.successCounts["previous"], l.successCounts["current"]) >= count
		l.mutex.Unlock()
	}
}

// The writers of both releases meet a fence within a chain in any step of a proposal.
func TestSettleMovesARecordUnderWritersOfTwoReleases(t *testing.T) {
	previousBinary := fourthRelease.buildBinary(t)
	f, _ := unpackRelease(t, fourthRelease)
	requireNoError(t, f.Gateway.StartCommand(previousBinary, "gateway", "--config", f.Gateway.ConfigPath))
	requireNoError(t, errors.Join(f.Start(f.ctx), f.WaitUntilActive(f.ctx)))
	client := f.openClient(f.ClientConfigPath())
	defer client.Close()
	_, err := client.Put(f.ctx, sharedKey, []byte(initialValue))
	token, tokenErr := f.ReadGatewayToken()
	requireNoError(t, errors.Join(err, tokenErr))

	log := &editLog{outcomes: map[string]error{}, successCounts: map[string]int{}}
	var editing sync.WaitGroup
	untilDone, cancel := context.WithCancel(f.ctx)
	defer cancel()
	for index := range 3 {
		current := &clientEditor{client: client, random: rand.New(rand.NewPCG(3, uint64(index)))}
		editing.Go(func() { log.runEditor(untilDone, gatewayEditor{f.GatewayURL(), token}, "previous", index) })
		editing.Go(func() { log.runEditor(untilDone, current, "current", index) })
	}
	for round := range *settleRoundCount {
		log.waitForSuccesses(f.ctx, 2)
		if round%2 == 0 { // Its proposals then continue only after both fences and the record's write.
			requireNoError(t, f.Gateway.Pause())
		}
		f.fencePromiseRegister()
		f.settleSharedKey()
		requireNoError(t, f.Gateway.Resume())
	}
	log.waitForSuccesses(f.ctx, 2)
	cancel()
	editing.Wait()

	final, err := client.Get(f.ctx, sharedKey)
	var entries []string
	requireNoError(t, errors.Join(f.ctx.Err(), err, json.Unmarshal(final.Value, &entries)))
	entryCounts, unknownCount := map[string]int{}, 0
	for _, entry := range entries {
		entryCounts[entry]++
	}
	for entry, err := range log.outcomes {
		isRefused := errors.Is(err, maskstore.ErrConflict) || errors.Is(err, maskstore.ErrUnavailable)
		if err != nil && !isRefused {
			unknownCount++
		}
		if count := entryCounts[entry]; count > 1 || err == nil && count == 0 || isRefused && count > 0 {
			t.Errorf("the record has entry %s %d times, although its write returned %v", entry, count, err)
		}
	}
	t.Logf("%d attempts gave %d entries and %d unknown outcomes", len(log.outcomes), len(entries), unknownCount)
}

// fencePromiseRegister leaves what release 0.3.0 does when its settle of sharedKey is killed after its first write.
func (f *fixture) fencePromiseRegister() {
	admin, err := config.LoadClient(f.AdminConfigPath())
	requireNoError(f.t, err)
	credentials, store, err := admin.Open()
	requireNoError(f.t, err)
	keyring, err := admin.LoadKeyring(store.Map())
	requireNoError(f.t, err)
	connection, err := coordinator.Open(f.ctx, coordinator.Options{Credentials: credentials, Store: store})
	requireNoError(f.t, err)
	defer connection.Close()

	record := keyring.GetRecordID(sharedKey)
	current, err := connection.Read(f.ctx, record, register.ReadOptions{})
	requireNoError(f.t, err)
	promise, _ := conditional.GetPairIDs(record, current.Version)
	slot := conditional.GetSuccessor(current.Version)
	slot.Sequence = max(slot.Sequence+1<<20, uint64(time.Now().UnixNano()))
	_, err = connection.Write(f.ctx, promise, conditional.NewChainFence(record, promise, slot, register.WriteOptions{}))
	requireNoError(f.t, err)
}

// settleSharedKey follows the runbook: it chooses the candidate with enough holders until the command succeeds.
func (f *fixture) settleSharedKey() {
	binary, choice := clustertest.BuildBinary(f.t, "maskstore"), []string(nil)
	for {
		arguments := append([]string{"settle", "--json", "--config", f.AdminConfigPath(), "--key", sharedKey}, choice...)
		output, runErr := exec.CommandContext(f.ctx, binary, arguments...).Output()
		var settlements []recovery.Settlement
		requireNoError(f.t, errors.Join(f.ctx.Err(), json.Unmarshal(output, &settlements)))
		if runErr == nil {
			if choice == nil {
				f.t.Fatal("settle succeeded without a choice, expected it to find the fence")
			}
			return
		}
		for _, candidate := range settlements[0].Candidates {
			if candidate.IsVouched {
				choice = []string{"--choose", candidate.ID}
			}
		}
	}
}
