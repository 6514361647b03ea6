package cluster

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"pickett.example/maskstore/internal/pki"
)

// hostCharacters are those of a DNS name, an IP address and an IPv6 zone.
const hostCharacters = "abcdefghijklmnopqrstuvwxyz0123456789.-_:%"

// Validate checks the ID, site, domains and address.
func (s Server) Validate() error {
	if err := (pki.Identity{ID: s.ID, Site: s.Site, Role: pki.RoleServer}).Validate(); err != nil {
		return err
	}
	for kind := range DomainKindCount {
		if name := s.GetDomain(kind); name != "" {
			if err := pki.ValidateName(kind.String(), name); err != nil {
				return err
			}
		}
	}
	return ValidateAddress(s.Address)
}

// ValidateAddress checks that address is a host and a port to connect to.
func ValidateAddress(address string) error {
	host, portText, err := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if err != nil || portErr != nil || port == 0 || host == "" || strings.Trim(strings.ToLower(host), hostCharacters) != "" {
		return fmt.Errorf("address is %q, expected host:port with a port from 1 to 65535", address)
	}
	return nil
}

// ValidateServers checks that servers can form groups of groupSize members at distinct sites.
// It rejects two spellings of one site, which would give that site two votes.
func ValidateServers(servers []Server, groupSize int) error {
	idByAddress := map[string]string{}
	for _, server := range servers {
		address := strings.ToLower(server.Address)
		if otherID, ok := idByAddress[address]; ok && !strings.EqualFold(otherID, server.ID) {
			return fmt.Errorf("servers %q and %q have the same address %q", otherID, server.ID, server.Address)
		}
		idByAddress[address] = server.ID
	}
	return validateNames(servers, groupSize)
}

// validateNames is ValidateServers without the requirement of distinct addresses.
func validateNames(servers []Server, groupSize int) error {
	if len(servers) > MaxServerCount {
		return fmt.Errorf("server count is %d, expected at most %d", len(servers), MaxServerCount)
	}
	ids, serverBySiteKey := map[string]bool{}, map[string]Server{}
	for _, server := range servers {
		if err := server.Validate(); err != nil {
			return fmt.Errorf("server %q: %w", server.ID, err)
		}
		id, siteKey := strings.ToLower(server.ID), pki.GetSiteKey(server.Site)
		if ids[id] {
			return fmt.Errorf("server ID %q appears more than once", server.ID)
		}
		if other, ok := serverBySiteKey[siteKey]; ok {
			if err := checkSameSite(other, server); err != nil {
				return err
			}
		}
		ids[id] = true
		serverBySiteKey[siteKey] = server
	}
	if len(serverBySiteKey) < groupSize {
		return fmt.Errorf("site count is %d, expected at least %d: each member of a group is at a different site", len(serverBySiteKey), groupSize)
	}
	return nil
}

// checkSameSite returns an error if two servers of one site describe it differently.
func checkSameSite(a, b Server) error {
	if a.Site != b.Site {
		return fmt.Errorf("sites %q and %q differ only in letter case, spaces or punctuation; use one spelling", a.Site, b.Site)
	}
	for kind := range DomainKindCount {
		if a.GetDomain(kind) != b.GetDomain(kind) {
			return fmt.Errorf("server %q has %s %q, expected %q like server %q: all servers of site %q have the same %[2]s",
				b.ID, kind, b.GetDomain(kind), a.GetDomain(kind), a.ID, a.Site)
		}
	}
	return nil
}

func (m *Map) validateMemberships() error {
	validate := func(membership Membership) error {
		if !m.UsesBallots() && (HasDomains(membership.Servers) || !membership.Transition.IsZero()) {
			return ErrUpgradeUnfinished
		}
		return membership.validate(m.GroupSize)
	}
	if err := validate(m.Membership()); err != nil {
		return err
	}
	for _, forked := range m.ListForkedMemberships() {
		if err := validate(forked); err != nil {
			return fmt.Errorf("forked membership: %w", err)
		}
	}
	if len(m.PreviousServers) > 0 {
		if err := validate(m.PreviousMembership()); err != nil {
			return fmt.Errorf("previous servers: %w", err)
		}
	}
	return nil
}

// CheckSuccessor returns an error if next changes a parameter that is fixed for the cluster's lifetime.
func (m *Map) CheckSuccessor(next *Map) error {
	const format = "cluster %q with faults=%d, group size=%d, partition count=%d"
	expected := fmt.Sprintf(format, m.ClusterID, m.Faults, m.GroupSize, m.PartitionCount)
	if actual := fmt.Sprintf(format, next.ClusterID, next.Faults, next.GroupSize, next.PartitionCount); actual != expected {
		return fmt.Errorf("map of epoch %d is for %s, expected %s", next.Epoch, actual, expected)
	}
	if !bytes.Equal(m.RecordIDCheck, next.RecordIDCheck) {
		return fmt.Errorf("map of epoch %d has record ID check %x, expected %x", next.Epoch, next.RecordIDCheck, m.RecordIDCheck)
	}
	if m.IsActivated() && next.IsActivated() && m.ActivationID != next.ActivationID {
		return fmt.Errorf("map of epoch %d has activation ID %q, expected %q: the cluster was activated twice, and the two share no record",
			next.Epoch, next.ActivationID, m.ActivationID)
	}
	return m.CheckKeepsUpgrades(next)
}

// CheckKeepsUpgrades returns an error if next is a later map that undoes a step of an upgrade.
// It would break every promise, or bring back the part of the deleted registers that is still in the logs.
func (m *Map) CheckKeepsUpgrades(next *Map) error {
	endsBallots := m.UsesBallots() && !next.UsesBallots()
	revivesRegisters := m.HasDeletedRegisters() && !next.HasDeletedRegisters()
	admitsRelease7 := m.RequiresRelease8() && !next.RequiresRelease8()
	if next.Epoch > m.Epoch && (endsBallots || revivesRegisters || admitsRelease7) {
		return fmt.Errorf("map of epoch %d lacks the upgrade of epoch %d: an old copy of the administrator's directory has signed it",
			next.Epoch, max(m.BallotEpoch, m.RegisterDeletionEpoch, m.Release8Epoch))
	}
	return nil
}

// GetChange returns the IDs of the servers that join and leave the group of partition between
// PreviousServers and Servers. Both are nil outside a change.
func (m *Map) GetChange(partition uint32) (joining, leaving []string) {
	previousGroup := m.GetPreviousGroup(partition)
	if previousGroup == nil {
		return nil, nil
	}
	for _, index := range m.GetGroup(partition) {
		joining = append(joining, m.Servers[index].ID)
	}
	for _, index := range previousGroup {
		id := m.PreviousServers[index].ID
		if position := slices.Index(joining, id); position >= 0 {
			joining = slices.Delete(joining, position, position+1)
		} else {
			leaving = append(leaving, id)
		}
	}
	return joining, leaving
}

// CheckChange returns an error if any group differs from its previous group in more than one member.
// It computes every group.
func (m *Map) CheckChange() error {
	for partition := range uint32(m.PartitionCount) {
		if joining, leaving := m.GetChange(partition); len(joining) > 1 {
			return fmt.Errorf("partition %d replaces %v with %v, expected at most one new member in an epoch", partition, leaving, joining)
		}
	}
	return nil
}
