package e2e

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// feedConsumer keeps a copy of the records that it learns from the change feed.
type feedConsumer struct {
	historyFixture
	cursor   string
	values   map[string]string
	gapCount int
}

func (f historyFixture) newConsumer() *feedConsumer {
	c := &feedConsumer{historyFixture: f, values: map[string]string{}}
	waitUntil(f.T, "the feed returns a cursor", func() bool { return !c.applyPage().IsZero() })
	return c
}

// copyRecords reports whether every record was available.
func (c *feedConsumer) copyRecords(keys []string) bool {
	for _, key := range keys {
		record, err := c.client.Get(c.Context(), key)
		switch {
		case errors.Is(err, maskstore.ErrNotFound):
			delete(c.values, key)
		case err != nil:
			return false
		default:
			c.values[key] = string(record.Value)
		}
	}
	return true
}

// listValues reads all records, as an export does.
func (c *feedConsumer) listValues() map[string]string {
	listed := feedConsumer{historyFixture: c.historyFixture, values: map[string]string{}}
	keys := strings.Fields(commandLine{c.T, c.cluster.AdminConfigPath()}.requireExit(0, "list", "--prefix", "Patient/").stdout)
	waitUntil(c.T, "all records are available", func() bool { return listed.copyRecords(keys) })
	return listed.values
}

// applyPage returns the page's CompleteUntil, or zero if the call must be repeated.
func (c *feedConsumer) applyPage() time.Time {
	changes, err := c.client.Changes(c.Context(), maskstore.ChangesRequest{Cursor: c.cursor})
	switch {
	case errors.Is(err, maskstore.ErrIncomplete):
		c.gapCount++
		c.values = c.listValues()
	case errors.Is(err, maskstore.ErrUnavailable) || (err == nil && !c.copyRecords(changes.Keys)):
		return time.Time{}
	default:
		requireNoError(c, err)
	}
	c.cursor = changes.Cursor
	return changes.CompleteUntil
}

func (c *feedConsumer) requireEqualCopy(phase string) {
	c.Helper()
	calledAt := time.Now()
	waitUntil(c.T, "the feed is complete after "+phase, func() bool { return c.applyPage().After(calledAt) })
	if expected := c.listValues(); !maps.Equal(c.values, expected) || len(expected) == 0 {
		c.Errorf("after %s, the copy has %v, expected %v", phase, c.values, expected)
	}
}

// writeDuring writes and deletes records while injectFaults runs. Most records get no later write that could hide a missed one.
func (f historyFixture) writeDuring(name string, injectFaults func()) {
	ctx, stopWriter := context.WithCancel(f.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stopWriter()
	writer.Go(func() {
		for count := 0; ctx.Err() == nil; count++ {
			key := fmt.Sprintf("Patient/%s-%d/note", name, count/2)
			request := maskstore.WriteRequest{Key: key, Change: maskstore.SetValue(fmt.Append(nil, count))}
			if count%6 == 1 {
				request.Change = maskstore.DeleteValue()
			}
			for _, err := f.client.Write(f.Context(), request); err != nil && f.Context().Err() == nil; {
				_, err = f.client.Write(f.Context(), request)
			}
			time.Sleep(40 * time.Millisecond)
		}
	})
	injectFaults()
}

func TestConsumerOfTheFeedEndsEqualToTheCluster(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{ServerCount: 11, GroupSize: 10, RepairAgentCount: 3, ArchiveCount: 3})
	for _, process := range cluster.Servers[:2] {
		startJournalLiar(t, process)
	}
	f := historyFixture{T: t, cluster: cluster}
	f.client = f.openClient()
	f.waitUntilEveryArchiveCovers()
	consumer := f.newConsumer()

	f.writeDuring("a", func() {
		time.Sleep(time.Second)
		consumer.applyPage()
		requireNoError(t, cluster.RepairAgents[2].Kill())
		time.Sleep(time.Second)
	})
	if consumer.requireEqualCopy("a lost archive"); consumer.gapCount > 0 {
		t.Errorf("one lost archive has caused %d gaps, expected none", consumer.gapCount)
	}

	f.writeDuring("b", f.injectFaults)
	consumer.requireEqualCopy("restarts and a membership change")

	consumer.gapCount = 0
	for _, process := range cluster.RepairAgents[:2] {
		requireNoError(t, process.Kill())
	}
	f.writeDuring("c", func() { time.Sleep(time.Second) })
	for _, process := range cluster.Servers[2:10] {
		requireNoError(t, errors.Join(process.Kill(), process.Start()))
	}
	for _, process := range cluster.RepairAgents {
		requireNoError(t, process.Start())
	}
	requireNoError(t, cluster.WaitUntilActive(t.Context()))
	if consumer.requireEqualCopy("the loss of the journals"); consumer.gapCount == 0 {
		t.Error("the loss of the journals has caused no gap, expected one")
	}
}

func TestChangeFeedThroughTheCommandAndTheExample(t *testing.T) {
	f := startHistoryCluster(t, 10)
	cli, directory := commandLine{t, f.cluster.ClientConfigPath()}, t.TempDir()
	runMirror := func() string {
		arguments := []string{"-B", "../../examples/python/mirror.py", f.cluster.GatewayURL(), f.cluster.GatewayTokenPath()}
		output, err := exec.CommandContext(t.Context(), "python3", append(arguments, filepath.Join(directory, "copy.db"), "7")...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return string(output)
	}
	_, lookupErr := exec.LookPath("python3")
	cli.putValue("Patient/7/Condition", "asthma")
	if lookupErr == nil {
		requireSubstrings(t, runMirror(), "Patient/7/Condition 6 bytes")
	}
	allArguments := []string{"feed", "--cursor-file", filepath.Join(directory, "all")}
	patientArguments := []string{"feed", "--cursor-file", filepath.Join(directory, "patient"), "--patient", "7"}
	cli.requireExit(0, allArguments...)
	cli.requireExit(0, patientArguments...)

	cli.putValue("Patient/70/Condition", "gout")
	_, err := f.client.Put(t.Context(), "large", make([]byte, 1<<20))
	requireNoError(t, err)
	cli.requireExit(0, "delete", "Patient/7/Condition")
	cli.putValue("Patient/7/AllergyIntolerance", "latex")
	requireKeys := func(arguments []string, expected ...string) {
		var keys []string
		waitUntil(t, fmt.Sprint("the feed lists ", expected), func() bool {
			keys = slices.Compact(slices.Sorted(slices.Values(append(keys, strings.Fields(cli.requireExit(0, arguments...).stdout)...))))
			return len(keys) >= len(expected)
		})
		requireRows(t, keys, expected...)
	}
	requireKeys(allArguments, "Patient/7/AllergyIntolerance", "Patient/7/Condition", "Patient/70/Condition", "large")
	requireKeys(patientArguments, "Patient/7/AllergyIntolerance", "Patient/7/Condition")
	if lookupErr == nil {
		waitUntil(t, "the copy has only the allergy", func() bool {
			return strings.HasPrefix(runMirror(), "Patient/7/AllergyIntolerance 5 bytes\ncomplete until 2")
		})
	}

	// A signed tombstone has no key. The wait lets the feed pass all earlier changes of these records.
	calledAt := time.Now()
	waitUntil(t, "the feed is complete", func() bool {
		pages := strings.Fields(cli.requireExit(0, append(allArguments, "--json")...).stdout)
		return decodeOutput[maskstore.Changes](t, result{stdout: pages[len(pages)-1]}).CompleteUntil.After(calledAt)
	})
	commandLine{t, f.cluster.AdminConfigPath()}.requireExit(0, "erase", "--patient", "70", "--key", "large", "--yes")
	var erasedKeys []string
	waitUntil(t, "the feed lists the erased records", func() bool {
		erasedKeys = append(erasedKeys, strings.Fields(cli.requireExit(0, allArguments...).stdout)...)
		return slices.Contains(erasedKeys, "large") && slices.Contains(erasedKeys, "Patient/70/Condition")
	})

	// A lasting refusal must neither stop the copy nor leave the withheld value in it.
	if lookupErr == nil {
		commandLine{t, f.cluster.AdminConfigPath()}.requireExit(0, "close-chart", "7", "--yes")
		waitUntil(t, "the copy has the closure, and no value", func() bool {
			output := runMirror()
			return strings.Contains(output, " chart_closed\n") && !strings.Contains(output, " bytes\n")
		})
		requireNoError(t, os.Remove(filepath.Join(directory, "copy.db")))
		requireSubstrings(t, runMirror(), "Patient/7/Patient chart_closed")
	}

	for _, text := range []string{"", "damaged"} {
		requireNoError(t, os.WriteFile(allArguments[2], []byte(text), 0o600))
		requireSubstrings(t, cli.requireExit(1, allArguments...).stderr, "cursor is not one of this cluster")
	}
}
