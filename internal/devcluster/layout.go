package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"

	"github.com/pelletier/go-toml/v2"

	"pickett.example/maskstore/internal/admin/provision"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/util/atomicfile"
	"pickett.example/maskstore/internal/util/tomlfile"
)

const (
	layoutFileName = "dev.toml"
	layoutFormat   = 1
	defaultFaults  = 2
	maxPort        = 65535
)

// OptionsError means that the options are invalid, or contradict the cluster that is in the directory.
type OptionsError struct{ error }

// layout holds the parameters with which a cluster was created. Its file is written last,
// so a directory that has one is complete.
type layout struct {
	Format           int `toml:"format"`
	ServerCount      int `toml:"servers"`
	SiteCount        int `toml:"sites"`
	Faults           int `toml:"faults"`
	GroupSize        int `toml:"group_size"`
	PartitionCount   int `toml:"partitions"`
	RepairAgentCount int `toml:"repair_agents"`
	BasePort         int `toml:"base_port"`
}

// newLayout applies the defaults, except that of BasePort.
func newLayout(options Options) (layout, error) {
	l := layout{Format: layoutFormat, Faults: defaultFaults, BasePort: cmp.Or(options.BasePort, options.DefaultBasePort)}
	if options.Faults != nil {
		l.Faults = *options.Faults
	}
	l.GroupSize = provision.GetMinGroupSize(l.Faults)
	if options.UsesPreferredGroupSize {
		l.GroupSize = provision.SelectGroupSize(l.Faults, cmp.Or(options.SiteCount, options.ServerCount, cluster.MaxServerCount))
	}
	l.GroupSize = cmp.Or(options.GroupSize, l.GroupSize)
	l.ServerCount = cmp.Or(options.ServerCount, max(l.GroupSize, options.SiteCount))
	l.SiteCount = cmp.Or(options.SiteCount, l.ServerCount)
	l.PartitionCount = cmp.Or(options.PartitionCount, cluster.DefaultPartitionCount)
	l.RepairAgentCount = cmp.Or(options.RepairAgentCount, 1)
	return l, l.validate()
}

func (l layout) validate() error {
	if err := provision.ValidateGroupSize(l.Faults, l.GroupSize); err != nil {
		return err
	}
	switch {
	case l.ServerCount < l.GroupSize || l.ServerCount > cluster.MaxServerCount:
		return fmt.Errorf("servers is %d, expected %d to %d: faults=%d needs groups of %d", l.ServerCount, l.GroupSize, cluster.MaxServerCount, l.Faults, l.GroupSize)
	case l.SiteCount < l.GroupSize || l.SiteCount > l.ServerCount:
		return fmt.Errorf("sites is %d, expected %d to %d: each member of a group needs its own site, and each site a server", l.SiteCount, l.GroupSize, l.ServerCount)
	case l.RepairAgentCount < 1:
		return fmt.Errorf("repair agent count is %d, expected at least 1", l.RepairAgentCount)
	case l.BasePort < 0 || l.BasePort > maxPort-l.countPorts()+1:
		return fmt.Errorf("base port is %d, expected 1 to %d: the cluster needs %d ports", l.BasePort, maxPort-l.countPorts()+1, l.countPorts())
	}
	return nil
}

// countPorts returns the length of the port range. Each daemon has its own port and then its
// monitor port: first the gateway, then the repair agents, then the servers.
func (l layout) countPorts() int { return 2 * (1 + l.RepairAgentCount + l.ServerCount) }

func (l layout) newSpec() provision.Spec {
	port := l.BasePort
	newDaemon := func(id, site string) provision.Daemon {
		address, monitorAddress := formatAddress(port), formatAddress(port+1)
		port += 2
		return provision.Daemon{Server: cluster.Server{ID: id, Site: site, Address: address}, Listen: address, MonitorListen: monitorAddress}
	}
	gateway := newDaemon("", "")
	spec := provision.Spec{
		Faults: l.Faults, GroupSize: l.GroupSize, PartitionCount: l.PartitionCount,
		GatewayListen: gateway.Listen, GatewayMonitorListen: gateway.MonitorListen,
	}
	for index := range l.RepairAgentCount {
		spec.RepairAgents = append(spec.RepairAgents, newDaemon(formatName("repair-", index, l.RepairAgentCount), ""))
	}
	for index := range l.ServerCount {
		spec.Servers = append(spec.Servers, newDaemon(formatName("s", index, l.ServerCount), formatName("site-", index%l.SiteCount, l.SiteCount)))
	}
	return spec
}

// formatName numbers from 1, with enough leading zeros for count names to sort in order.
// The default cluster is the exception, and has the names s1 to s10.
func formatName(prefix string, index, count int) string {
	if count <= provision.GetPreferredGroupSize(defaultFaults) {
		return prefix + strconv.Itoa(index+1)
	}
	return fmt.Sprintf("%s%0*d", prefix, len(strconv.Itoa(count)), index+1)
}

// checkOptions returns an error if an option that is set differs from the layout.
func (l layout) checkOptions(options Options) error {
	requestedFaults := l.Faults
	if options.Faults != nil {
		requestedFaults = *options.Faults
	}
	for _, parameter := range []struct {
		name                string
		existing, requested int
	}{
		{"servers", l.ServerCount, cmp.Or(options.ServerCount, l.ServerCount)},
		{"sites", l.SiteCount, cmp.Or(options.SiteCount, l.SiteCount)},
		{"faults", l.Faults, requestedFaults},
		{"group-size", l.GroupSize, cmp.Or(options.GroupSize, l.GroupSize)},
		{"partitions", l.PartitionCount, cmp.Or(options.PartitionCount, l.PartitionCount)},
		{"repair-agents", l.RepairAgentCount, cmp.Or(options.RepairAgentCount, l.RepairAgentCount)},
		{"base-port", l.BasePort, cmp.Or(options.BasePort, l.BasePort)},
	} {
		if parameter.requested != parameter.existing {
			return OptionsError{fmt.Errorf("%s is %d, but the cluster in %s was created with %d; omit the option or use another directory",
				parameter.name, parameter.requested, options.Directory, parameter.existing)}
		}
	}
	return nil
}

// openOrCreate creates the cluster unless the directory has one. It returns the port
// reservation that it made, if any.
func openOrCreate(options Options) (*PortRange, error) {
	var existing layout
	path := filepath.Join(options.Directory, layoutFileName)
	switch err := tomlfile.Load(path, &existing); {
	case errors.Is(err, fs.ErrNotExist):
		return create(options)
	case err != nil:
		return nil, err
	case existing.Format != layoutFormat:
		return nil, fmt.Errorf("%s: format is %d, expected %d", path, existing.Format, layoutFormat)
	}
	return nil, existing.checkOptions(options)
}

func create(options Options) (ports *PortRange, err error) {
	l, err := newLayout(options)
	if err != nil {
		return nil, OptionsError{err}
	}
	if l.BasePort == 0 {
		if ports, err = ReservePorts(l.countPorts()); err != nil {
			return nil, err
		}
		l.BasePort = ports.First
	} else if err := checkPortsAreFree(l.BasePort, l.countPorts()); err != nil {
		return nil, fmt.Errorf("the cluster needs ports %d to %d; choose another base-port: %w", l.BasePort, l.BasePort+l.countPorts()-1, err)
	}
	spec := l.newSpec()
	spec.ArchiveCount = options.ArchiveCount
	if options.RegionCount > 0 {
		for index := range spec.Servers {
			spec.Servers[index].Region = formatName("region-", index%l.SiteCount%options.RegionCount, options.RegionCount)
		}
	}
	if err := provision.CreateCluster(options.Directory, spec); errors.Is(err, fs.ErrExist) {
		return ports, fmt.Errorf("%s has no %s but is in use; choose a new directory: %w", options.Directory, layoutFileName, err)
	} else if err != nil {
		return ports, err
	}
	content, err := toml.Marshal(l)
	if err != nil {
		return ports, err
	}
	return ports, atomicfile.Write(filepath.Join(options.Directory, layoutFileName), content, 0o644)
}
