package fhirimport

import (
	"context"
	"errors"
	"fmt"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/pki"
)

// A source belongs to a site, so that one hospital cannot change another's entries by mistake. Servers cannot
// enforce that, because they do not see keys. See journal/source-sites.md.

// ErrOtherSite means that the caller's certificate may not change the source.
var ErrOtherSite = errors.New("only the source's site or the administrator may change its entries, so nothing was written")

// checkSite refuses a command of a host that is not at the site of source. Any host may import an export of a
// source that has no site, because release 0.4.0 recorded none.
func (r *importRun) checkSite(source registeredSource) error {
	switch {
	case r.Identity.Role == pki.RoleAdmin, r.Identity.Site == source.Site:
		return nil
	case source.Site != "":
		return fmt.Errorf("source %q belongs to the site %q, and the certificate of %q has the site %q: %w",
			source.Name, source.Site, r.Identity.ID, r.Identity.Site, ErrOtherSite)
	case !r.plan.HasExport():
		return fmt.Errorf("source %q has no site until its next import of an export, or import assign: %w", source.Name, ErrOtherSite)
	}
	return nil
}

// selectSite returns the site that source has after an import which checkSite allows.
func (r *importRun) selectSite(source registeredSource) string {
	if r.Identity.Role == pki.RoleAdmin {
		return source.Site
	}
	return r.Identity.Site
}

// AssignSite gives source to site, and returns its previous site, which may be empty. It requires the administrator.
func (c *Cluster) AssignSite(ctx context.Context, options bulk.Options, source, site string) (previousSite string, err error) {
	if c.Identity.Role != pki.RoleAdmin {
		return "", fmt.Errorf("the certificate of %q has the role %v, expected the administrator's; pass admin.toml", c.Identity.ID, c.Identity.Role)
	}
	if err := pki.ValidateSite(site); err != nil { // The map lacks a site that has only workstations.
		return "", err
	}
	store := &bulk.StateStore{Cluster: c.Cluster, Options: options}
	err = bulk.UpdateState(ctx, store, registryKey, func(state *registry) error {
		index := state.findSource(source)
		if index < 0 {
			return fmt.Errorf("the cluster has no source %q", source)
		}
		previousSite = state.Sources[index].Site
		state.Sources[index].Site = site
		return nil
	})
	return previousSite, err
}
