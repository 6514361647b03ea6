package archive

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
)

// startService returns a function that stops the service.
func (g *testGroup) startService(directory string) (*Service, func()) {
	ctx, cancel := context.WithCancel(context.Background())
	s := StartService(ctx, g, Options{Directory: directory, Retention: time.Hour, Logger: slog.New(slog.DiscardHandler)})
	stopService := func() {
		cancel()
		s.WaitUntilClosed()
	}
	g.Cleanup(stopService)
	return s, stopService
}

func (g *testGroup) waitUntil(description string, isDone func() bool) {
	g.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !isDone(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			g.Fatalf("timed out before %s", description)
		}
	}
}

func (g *testGroup) waitForProblem(s *Service, text string) {
	g.Helper()
	g.waitUntil("the service reported "+text, func() bool {
		err := s.CheckHealth()
		return err != nil && strings.Contains(err.Error(), text)
	})
}

func (g *testGroup) waitUntilOpen(s *Service) *Archive {
	g.waitUntil("the archive opened", func() bool {
		_, err := s.getArchive()
		return err == nil
	})
	opened, _ := s.getArchive()
	return opened
}

func queryService(ctx context.Context, s *Service, record wire.RecordID) error {
	_, err := s.Execute(ctx, func(a *Archive) (any, error) {
		return a.Query(ctx, "reader", history.Query{Record: record, Highest: wire.MaxETag, IsContinuation: true})
	})
	return err
}

// 0.6 reports-6.
func TestDamagedBlockFailsOnlyItsRequestsAndIsReported(t *testing.T) {
	g := newTestGroup(t)
	directory := t.TempDir()
	opened, err := Open(g, Options{Directory: directory, Retention: time.Hour, Logger: slog.Default()})
	g.check(err)
	// The large values give the damaged one a block without facts.
	first, damaged := versionID{record: wire.RecordID{1}}, versionID{record: wire.RecordID{2}}
	content := bytes.Repeat([]byte("damaged"), 10_000)
	g.check(opened.database.addFacts([]confirmation{
		{versionID: first, fact: fact{kind: factStored}}, {versionID: damaged, fact: fact{kind: factStored}},
	}, time.Now()))
	g.check(opened.database.addValue(first, time.Now(), make([]byte, len(content))))
	g.check(opened.database.addValue(damaged, time.Now(), content))
	g.check(opened.Close())
	paths, _ := filepath.Glob(filepath.Join(directory, "*.sst"))
	for _, path := range paths {
		stored, err := os.ReadFile(path)
		g.check(err)
		g.check(os.WriteFile(path, bytes.Replace(stored, []byte("damaged"), []byte("Damaged"), 1), 0o600))
	}

	s, _ := g.startService(directory)
	g.waitUntilOpen(s)
	if queryService(t.Context(), s, damaged.record) == nil {
		t.Error("the query of the damaged value succeeded")
	}
	g.waitForProblem(s, "is damaged")
	g.check(queryService(t.Context(), s, first.record))
}

// 0.6 reports-8.
func TestArchiveThatDoesNotOpenIsReportedAndOpenedLater(t *testing.T) {
	g := newTestGroup(t)
	directory := filepath.Join(t.TempDir(), "archive")
	g.check(os.WriteFile(directory, nil, 0o600))
	s, _ := g.startService(directory)
	g.waitForProblem(s, "does not open")
	if queryService(t.Context(), s, testRecord) == nil {
		t.Error("a query succeeded without an archive")
	}
	g.check(os.Remove(directory))
	g.waitUntilOpen(s)
	g.check(queryService(t.Context(), s, testRecord))
}

// 0.6 reports-7.
func TestArchiveThatCannotWriteIsReportedAndDelaysNoStop(t *testing.T) {
	g := newTestGroup(t)
	directory := filepath.Join(t.TempDir(), "archive")
	s, stopService := g.startService(directory)
	opened := g.waitUntilOpen(s)
	g.check(os.Rename(directory, directory+".moved"))
	g.check(opened.saveState()) // The next flush must create a file.
	g.waitForProblem(s, "no such file")
	stopService()
	if queryService(t.Context(), s, testRecord) == nil {
		t.Error("a query succeeded after the stop")
	}
}

// 0.6 reports-7.
func TestFatalErrorOrPanicStopsOnlyTheArchive(t *testing.T) {
	for name, fail := range map[string]func(*Archive){
		"fatal": func(a *Archive) { pebbleLogger{a.health}.Fatalf("MANIFEST flush failed") },
		"panic": func(*Archive) { panic(errors.New("MANIFEST flush failed")) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup(t)
			s, _ := g.startService(t.TempDir())
			opened := g.waitUntilOpen(s)
			_, err := s.Execute(t.Context(), func(a *Archive) (any, error) {
				fail(a)
				return 0, nil
			})
			if err == nil || queryService(t.Context(), s, testRecord) == nil {
				t.Error("a request succeeded after the failure")
			}
			g.waitForProblem(s, "it has stopped: MANIFEST")
			g.check(opened.flushChangesBefore(time.Now())) // No flush may overlap the directory's removal.
		})
	}
}
