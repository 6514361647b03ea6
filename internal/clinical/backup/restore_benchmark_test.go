package backup

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/clinical/backup/archive"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/harness/network"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

var (
	benchmarkRecordCount = flag.Int("records", 200_000, "number of records in BenchmarkRestore")
	benchmarkRoundTrip   = flag.Duration("round-trip", 20*time.Millisecond, "between restore and each server in BenchmarkRestore")
	benchmarkPartCount   = flag.Int("parts", 1, "number of concurrent parts in BenchmarkRestore")
)

// BenchmarkRestore times the verification, suspension, restore and resumption of incompressible records of 2 KB,
// into a new cluster of ten server processes. Run it with -benchtime 1x.
func BenchmarkRestore(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(bulk.GCPercent))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(bulk.MemoryLimit * int64(*benchmarkPartCount)))
	for b.Loop() {
		b.StopTimer()
		processes := clustertest.Start(b, devcluster.Options{UsesPreferredGroupSize: true})
		configuration, err := config.LoadClient(processes.AdminConfigPath())
		requireNoError(b, err)
		links := network.New(processes.Map().Servers, network.Options{MinRoundTrip: *benchmarkRoundTrip, MaxRoundTrip: *benchmarkRoundTrip})
		restore := FileRestore{Input: Input{Path: writeRandomBackup(b, configuration.SecretsFile)}, Configuration: configuration}
		restore.Options.Concurrency = bulk.DefaultConcurrency
		restore.Connect = func(ctx context.Context, options bulk.Options) (*Cluster, error) {
			delayed := coordinator.Options{Dialer: links.NewDialer(0), ListenPacket: links.NewPacketListener(0)}
			connection, err := bulk.Open(ctx, configuration, options, delayed)
			return &Cluster{Cluster: connection, Ledgers: &fhirimport.Cluster{Cluster: connection}}, err
		}
		b.StartTimer()
		if counts := restoreInParts(b, restore); counts != (bulk.Counts{Stored: int64(*benchmarkRecordCount)}) {
			b.Fatalf("counts = %+v, expected %d stored records", counts, *benchmarkRecordCount)
		}
	}
	b.ReportMetric(float64(b.N**benchmarkRecordCount)/b.Elapsed().Seconds(), "records/s")
}

func restoreInParts(b *testing.B, restore FileRestore) bulk.Counts {
	results := make([]Result, *benchmarkPartCount)
	group, ctx := errgroup.WithContext(b.Context())
	for index := range results {
		part := restore
		if len(results) > 1 {
			part.Options.Part = Part{Number: index + 1, Count: len(results)}
		}
		group.Go(func() (err error) {
			results[index], err = RestoreFile(ctx, part)
			return err
		})
	}
	requireNoError(b, group.Wait())
	return results[0].Counts
}

func writeRandomBackup(b *testing.B, secretsPath string) (path string) {
	keyring, err := envelope.LoadKeyring(secretsPath)
	requireNoError(b, err)
	file, err := os.Create(filepath.Join(b.TempDir(), "backup"))
	requireNoError(b, err)
	writer, err := archive.NewWriter(file, keyring, nil, archive.Header{ClusterID: "other", StartedAt: time.Now(), Epoch: 1})
	requireNoError(b, err)
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 2048)
	for index := range *benchmarkRecordCount {
		_, _ = random.Read(value) // it never fails
		plaintext := envelope.Plaintext{Key: fmt.Sprintf("Patient/%d/Observation", index), Writer: "ward", Value: value}
		requireNoError(b, writer.WriteRecord(bulk.Record{Plaintext: plaintext}))
	}
	requireNoError(b, errors.Join(writer.Finish(), file.Close()))
	return file.Name()
}
