package provision

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/pki"
)

const (
	// pullTimeout bounds how long silent servers delay a revocation.
	pullTimeout = 2 * time.Second
	// exchangeConcurrency is large, so that silent servers do not keep the list from the others.
	exchangeConcurrency = 1024
)

// Selection names certificates. A certificate is selected if it matches any element.
type Selection struct {
	IDs     []string
	Serials []string
	Sites   []string
}

// RevocationReport is the result of Revoke.
type RevocationReport struct {
	Version        uint64        `json:"version"`
	Revoked        []Certificate `json:"revoked"` // by this call
	ConfirmedCount int           `json:"confirmed_count"`
	// Unconfirmed lists the servers that may still accept the certificates. It omits revoked servers.
	Unconfirmed []ServerFailure `json:"unconfirmed"`
}

// ServerFailure says why a server did not confirm the revocation list.
type ServerFailure struct {
	ID    string `json:"id"`
	Error string `json:"error"`
}

// RevokeSite revokes every certificate that was issued to site so far, and sends the list to all servers.
func (i *Issuer) RevokeSite(ctx context.Context, site string) (RevocationReport, error) {
	return i.Revoke(ctx, Selection{Sites: []string{site}})
}

// Revoke revokes the selected certificates and all others with the same keys. It persists the list
// and then sends it to all servers, until ctx ends. If nothing is left to revoke, it only sends the list.
func (i *Issuer) Revoke(ctx context.Context, selection Selection) (RevocationReport, error) {
	if _, err := i.selectCertificates(selection); err != nil {
		return RevocationReport{}, err
	}
	credentials, err := pki.LoadCredentials(i.admin.CAFile, i.admin.CertificateFile, i.admin.KeyFile)
	if err != nil {
		return RevocationReport{}, err
	}
	client, err := coordinator.Open(ctx, coordinator.Options{Credentials: credentials, Store: i.store})
	if err != nil {
		return RevocationReport{}, err
	}
	defer client.Close()

	// If the admin directory was restored from a backup, the servers have a newer list, which the next one must extend.
	pullContext, cancel := context.WithTimeout(ctx, getPullTimeout(ctx))
	i.exchangeWithAll(pullContext, client)
	cancel()

	revoked, err := i.RevokeLocally(selection)
	if err != nil {
		return RevocationReport{}, err
	}
	report := i.exchangeWithAll(ctx, client)
	report.Revoked = revoked
	return report, nil
}

func getPullTimeout(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return min(pullTimeout, time.Until(deadline)/4)
	}
	return pullTimeout
}

// RevokeLocally is Revoke without contact to any server. It returns the newly revoked certificates.
func (i *Issuer) RevokeLocally(selection Selection) ([]Certificate, error) {
	selected, err := i.selectCertificates(selection)
	if err != nil {
		return nil, err
	}
	revoked, cutoff := []Certificate{}, time.Now().UTC().Truncate(time.Second)
	var serials []string
	for _, certificate := range selected {
		if certificate.IsRevoked {
			continue
		}
		certificate.IsRevoked = true
		revoked = append(revoked, certificate)
		if !containsSite(selection.Sites, certificate.Site) {
			serials = append(serials, certificate.Serial)
		} else if certificate.IssuedAt().After(cutoff) {
			cutoff = certificate.IssuedAt()
		}
	}
	if len(revoked) == 0 {
		return revoked, nil
	}
	var sites []cluster.SiteRevocation
	for _, site := range selection.Sites {
		sites = append(sites, cluster.SiteRevocation{Site: site, IssuedBefore: cutoff})
	}
	_, err = i.store.PublishRevocations(serials, sites, i.authority.Key())
	return revoked, err
}

// selectCertificates fails if an element of selection matches nothing, which is probably a typing error.
func (i *Issuer) selectCertificates(selection Selection) ([]Certificate, error) {
	issued, err := i.ListCertificates()
	if err != nil {
		return nil, err
	}
	selectedKeys := map[string]bool{}
	selectBy := func(field string, values []string, matches func(Certificate, string) bool) {
		for _, value := range values {
			matchCount := 0
			for _, certificate := range issued {
				if matches(certificate, value) {
					selectedKeys[string(certificate.PublicKey)] = true
					matchCount++
				}
			}
			if matchCount == 0 {
				err = errors.Join(err, fmt.Errorf("no issued certificate has %s %q; see cert list", field, value))
			}
		}
	}
	selectBy("ID", selection.IDs, func(c Certificate, id string) bool { return c.ID == id })
	selectBy("serial", selection.Serials, func(c Certificate, serial string) bool { return c.Serial == serial })
	selectBy("site", selection.Sites, func(c Certificate, site string) bool { return containsSite([]string{site}, c.Site) })
	if err != nil {
		return nil, err
	}
	ownPEM, err := os.ReadFile(i.admin.CertificateFile)
	if err != nil {
		return nil, err
	}
	if own, err := i.parseCertificate(ownPEM); err == nil && selectedKeys[string(own.PublicKey)] {
		return nil, fmt.Errorf("the selection includes %s, which sends the list; first replace it with a certificate for a new key", i.admin.CertificateFile)
	}
	return slices.DeleteFunc(issued, func(c Certificate) bool { return !selectedKeys[string(c.PublicKey)] }), nil
}

func containsSite(sites []string, site string) bool {
	return site != "" && slices.ContainsFunc(sites, func(other string) bool { return cluster.GetSiteKey(other) == cluster.GetSiteKey(site) })
}

// exchangeWithAll exchanges the revocation list with every server of the current and the previous
// membership that has a certificate which is not revoked.
func (i *Issuer) exchangeWithAll(ctx context.Context, client *coordinator.Coordinator) RevocationReport {
	servers, version := i.listTrustedServers(), i.store.Revocations().GetVersion()
	failures := make([]error, len(servers))
	var group errgroup.Group
	group.SetLimit(exchangeConcurrency)
	for index, server := range servers {
		group.Go(func() error {
			reply, err := client.Exchange(ctx, server)
			if err == nil && reply.Control.RevocationVersion < version {
				err = fmt.Errorf("server reports list version %d, expected %d", reply.Control.RevocationVersion, version)
			}
			failures[index] = err
			return nil
		})
	}
	_ = group.Wait() // No task returns an error.
	report := RevocationReport{Version: version, Unconfirmed: []ServerFailure{}}
	for index, err := range failures {
		if err == nil {
			report.ConfirmedCount++
		} else {
			report.Unconfirmed = append(report.Unconfirmed, ServerFailure{ID: servers[index].ID, Error: err.Error()})
		}
	}
	return report
}

func (i *Issuer) listTrustedServers() []cluster.Server {
	m := i.store.Map()
	servers := slices.Clone(m.Servers)
	for _, server := range m.PreviousServers {
		if _, ok := m.FindServer(server.ID); !ok {
			servers = append(servers, server)
		}
	}
	// If the certificates cannot be listed, every server is tried.
	issued, _ := i.ListCertificates()
	hasValidCertificate := map[string]bool{}
	for _, certificate := range issued {
		hasValidCertificate[certificate.ID] = hasValidCertificate[certificate.ID] || !certificate.IsRevoked
	}
	return slices.DeleteFunc(servers, func(server cluster.Server) bool {
		isValid, isKnown := hasValidCertificate[server.ID]
		return isKnown && !isValid
	})
}
