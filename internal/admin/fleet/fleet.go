// Package fleet publishes each client's certificate and the value keys in the cluster (docs/fleet-updates.md).
package fleet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/admin/issued"
	"pickett.example/maskstore/internal/admin/provision"
	"pickett.example/maskstore/internal/cluster/signing"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/hostupdate"
	"pickett.example/maskstore/internal/records"
)

const (
	// summaryKey names the record of the last complete publication. It is absent in a cluster that distributes files.
	summaryKey = envelope.HostKeyPrefix + "summary"

	concurrency = 256
)

var summaryFormat = signing.Format{Header: "maskstore-publication/1\n", MaxBytes: 1 << 20}

// summary is the JSON line of the signed document under summaryKey.
type summary struct {
	ValueKeyIDs []envelope.KeyID `json:"value_key_ids"`
}

// Publication is what Publish delivers, and to whom.
type Publication struct {
	certificates []issued.Certificate
	secrets      *envelope.Secrets
	signingKey   ed25519.PrivateKey
}

// NewPublication collects the secrets and the certificates of admin.toml. It needs the servers to confirm the revocations.
func NewPublication(ctx context.Context, admin config.Client) (Publication, error) {
	authority, err := admin.LoadAuthority()
	if err != nil {
		return Publication{}, err
	}
	issuer, err := provision.OpenIssuer(admin)
	if err != nil {
		return Publication{}, err
	}
	secrets, certificates, err := issuer.PreparePublication(ctx)
	return Publication{certificates: certificates, secrets: secrets, signingKey: authority.Key()}, err
}

// CountHosts returns how often Publish calls reportHost.
func (p Publication) CountHosts() int { return len(p.certificates) }

// Report is the result of Publish.
type Report struct {
	HostCount    int `json:"host_count"`
	WrittenCount int `json:"written_count"`
}

// Publish writes the record of each host that does not have the current one, and calls reportHost for every host.
// It may be interrupted and repeated.
func (p Publication) Publish(ctx context.Context, store *records.Store, reportHost func()) (Report, error) {
	// Without a summary, CheckActivation would accept any key after an interrupted first publication.
	isWritten := func(document []byte) bool { return len(document) > 0 }
	if _, err := ensureRecord(ctx, store, summaryKey, isWritten, p.newSummarySigner(nil)); err != nil {
		return Report{}, err
	}
	var writtenCount atomic.Int64
	hosts, hostsCtx := errgroup.WithContext(ctx)
	hosts.SetLimit(concurrency)
	for _, certificate := range p.certificates {
		if hostsCtx.Err() != nil {
			break
		}
		hosts.Go(func() error {
			defer reportHost()
			hasWritten, err := p.publishToHost(hostsCtx, store, certificate)
			if hasWritten {
				writtenCount.Add(1)
			}
			return err
		})
	}
	if err := errors.Join(hosts.Wait(), ctx.Err()); err != nil {
		return Report{}, err
	}
	report := Report{HostCount: len(p.certificates), WrittenCount: int(writtenCount.Load())}
	return report, writeRecord(ctx, store, summaryKey, p.newSummarySigner(p.secrets.ListValueKeyIDs()))
}

func (p Publication) newSummarySigner(keyIDs []envelope.KeyID) func() ([]byte, error) {
	return func() ([]byte, error) { return summaryFormat.Sign(summary{keyIDs}, p.signingKey) }
}

func (p Publication) publishToHost(ctx context.Context, store *records.Store, certificate issued.Certificate) (hasWritten bool, err error) {
	isCurrent := func(document []byte) bool {
		return hostupdate.IsCurrent(document, certificate.PEM, p.secrets, p.signingKey.Public().(ed25519.PublicKey))
	}
	signDocument := func() ([]byte, error) { return hostupdate.Sign(certificate.PEM, p.secrets, p.signingKey) }
	return ensureRecord(ctx, store, hostupdate.FormatKey(certificate.Identity), isCurrent, signDocument)
}

// ensureRecord calls writeRecord unless isCurrent accepts the record's value. A breached client may have stored anything there.
func ensureRecord(
	ctx context.Context, store *records.Store, key string, isCurrent func([]byte) bool, signDocument func() ([]byte, error),
) (hasWritten bool, err error) {
	record, err := store.Read(ctx, key)
	if err != nil && !errors.Is(err, records.ErrUndecryptable) {
		return false, fmt.Errorf("read %s: %w", key, err)
	}
	if isCurrent(record.Value) {
		return false, nil
	}
	return true, writeRecord(ctx, store, key, signDocument)
}

func writeRecord(ctx context.Context, store *records.Store, key string, signDocument func() ([]byte, error)) error {
	document, err := signDocument()
	if err == nil {
		_, err = store.Write(ctx, records.WriteRequest{Key: key, Change: records.Put{Value: document}, IsBulk: true})
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", key, err)
	}
	return nil
}

// CheckActivation returns an error if Publish has ever run in the cluster, but has not delivered keyID to every host.
func CheckActivation(ctx context.Context, store *records.Store, keyID envelope.KeyID, authorityKey ed25519.PublicKey) error {
	record, err := store.Read(ctx, summaryKey)
	if err != nil {
		return fmt.Errorf("cannot tell whether value key %s is published: %w", keyID, err)
	}
	if record.Version.IsZero() {
		return nil
	}
	var published summary
	if summaryFormat.Parse(record.Value, authorityKey, &published) != nil || !slices.Contains(published.ValueKeyIDs, keyID) {
		return fmt.Errorf("value key %s is not published to every host", keyID)
	}
	return nil
}
