package fault

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/harness/load"
)

// newMap returns a map of 10 servers, two at each of five sites.
func newMap(t *testing.T) *cluster.Map {
	spec := cluster.Map{ClusterID: "test", Epoch: 1, Faults: 1, GroupSize: 5, PartitionCount: 4}
	for index := range 10 {
		spec.Servers = append(spec.Servers, cluster.Server{ID: fmt.Sprint("s", index), Site: fmt.Sprint("site", index/2), Address: fmt.Sprint("127.0.0.1:", index+1)})
	}
	clusterMap, err := cluster.SignMap(spec, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	if err != nil {
		t.Fatal(err)
	}
	return clusterMap
}

func toDuration(milliseconds time.Duration) load.Duration {
	return load.Duration{Duration: milliseconds * time.Millisecond}
}

func TestScheduleExpandsSitesAndRepetitions(t *testing.T) {
	specs := []Spec{
		{Kind: Pause, Target: targetRandomServer, At: toDuration(100), Duration: toDuration(50), Every: toDuration(400)},
		{Kind: Lie, Behavior: "stale", Sites: []int{1}, At: toDuration(200)},
	}
	events, err := Schedule(specs, newMap(t), time.Second, 1)
	if err != nil || len(events) != 4 || events[1].Label != "lie (stale) s2 s3" || events[3].Start != 900*time.Millisecond {
		t.Fatalf("events are %+v, error is %v", events, err)
	}
	if again, _ := Schedule(specs, newMap(t), time.Second, 1); !reflect.DeepEqual(again, events) {
		t.Fatalf("the same seed gave %+v and %+v", events, again)
	}
	timeline := NewTimeline(events[1:2], 10, time.Second)
	if timeline.IsFaulty(2, 150*time.Millisecond) || !timeline.IsFaulty(2, time.Hour) || timeline.IsFaulty(4, time.Second) {
		t.Fatal("expected only site 1 to be faulty, from 200ms on")
	}
	if _, err := Schedule([]Spec{{Kind: Kill, Servers: []int{10}}}, newMap(t), time.Second, 1); err == nil || !strings.Contains(err.Error(), "server index is 10") {
		t.Fatalf("error is %v, expected it to name the server index", err)
	}
}

func TestEachSiteIsTheTargetOnce(t *testing.T) {
	specs := []Spec{{Kind: Pause, Target: targetEachSite, Duration: toDuration(50), Every: toDuration(100)}}
	events, err := Schedule(specs, newMap(t), time.Second, 1)
	if err != nil || len(events) != 5 || events[4].Label != "pause s8 s9" || events[4].Start != 400*time.Millisecond {
		t.Fatalf("events are %+v with error %v, expected one for each of 5 sites", events, err)
	}
}

// faultCounter tracks the sites with a server that is faulty or has not caught up.
type faultCounter struct {
	mutex         sync.Mutex
	faultyServers map[int]bool
	maxSiteCount  int
}

func (c *faultCounter) setFaulty(server int, isFaulty bool) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.faultyServers[server] = isFaulty
	sites := map[int]bool{}
	for other, isFaulty := range c.faultyServers {
		if isFaulty {
			sites[other/2] = true
		}
	}
	c.maxSiteCount = max(c.maxSiteCount, len(sites))
	return nil
}

// fakeProcess stays faulty after a lie or a kill, until it is restarted and has caught up.
type fakeProcess struct {
	counter     *faultCounter
	index       int
	directory   string
	isRestarted bool
}

func (p *fakeProcess) SetBehavior(byzantine.Behavior) error { return p.Pause() }
func (p *fakeProcess) Pause() error                         { return p.counter.setFaulty(p.index, true) }
func (p *fakeProcess) Resume() error                        { return p.counter.setFaulty(p.index, false) }
func (p *fakeProcess) Kill() error                          { return p.Pause() }
func (p *fakeProcess) GetDataDirectory() string             { return p.directory }

func (p *fakeProcess) Start() error {
	p.isRestarted = true
	return nil
}

func (p *fakeProcess) WaitUntilReady(context.Context) error {
	if !p.isRestarted {
		return nil
	}
	p.isRestarted = false
	time.Sleep(5 * time.Millisecond)
	return p.Resume()
}

func TestRandomFaultsStayWithinConcurrency(t *testing.T) {
	counter := &faultCounter{faultyServers: map[int]bool{}}
	injector := &Injector{Map: newMap(t), Processes: map[int]Process{}, Logger: slog.New(slog.DiscardHandler), Start: time.Now()}
	for index := range 10 {
		injector.Processes[index] = &fakeProcess{counter: counter, index: index}
	}
	spec := RandomSpec{Concurrency: 2, Kinds: []string{Lie, Kill, Pause}, MeanGap: toDuration(1), MaxDuration: toDuration(10)}
	if err := injector.RunRandom(t.Context(), spec, 500*time.Millisecond, 1); err != nil || counter.maxSiteCount != 2 {
		t.Fatalf("%d sites were faulty at once, expected 2; error is %v", counter.maxSiteCount, err)
	}
}

func TestRollbackRestoresEarlierFiles(t *testing.T) {
	process := &fakeProcess{counter: &faultCounter{faultyServers: map[int]bool{}}, directory: filepath.Join(t.TempDir(), "data")}
	event := Event{Spec: Spec{Kind: Rollback}}
	for _, step := range []func() error{
		func() error { return os.MkdirAll(filepath.Join(process.directory, "old"), 0o700) },
		func() error { return event.beginOnProcess(process) },
		func() error { return os.Mkdir(filepath.Join(process.directory, "new"), 0o700) },
		func() error { return event.endOnProcess(process) },
	} {
		if err := step(); err != nil {
			t.Fatal(err)
		}
	}
	if entries, err := os.ReadDir(process.directory); err != nil || len(entries) != 1 || entries[0].Name() != "old" || !process.isRestarted {
		t.Fatalf("entries are %v, error is %v; expected a restart with only the old one", entries, err)
	}
}
