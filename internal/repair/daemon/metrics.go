package daemon

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pickett.example/maskstore/internal/repair/agent"
)

var (
	serversMetric   = newMetric("servers", "Servers by their state at the last poll.", "state")
	agentsMetric    = newMetric("agents", "Agents among which this one divides the partitions, including itself.")
	backlogMetric   = newMetric("backlog_records", "Estimated records that an active server lacks in this agent's partitions.", "server")
	quorumMetric    = newMetric("partitions_below_quorum", "Partitions with fewer active members than the write quorum.")
	copiedMetric    = newMetric("copied_records_total", "Versions stored on servers that lacked them.")
	removedMetric   = newMetric("removed_versions_total", "Abandoned versions named in accepted Remove requests.")
	activatedMetric = newMetric("activated_partitions_total", "Partitions named in accepted Activate requests.")
	undecidedMetric = newMetric("undecided_records", "Records on which some server abstains.")
	forgeriesMetric = newMetric("forged_replies_total", "Replies that no correct server sends.", "server", "site", "kind")
	suspectsMetric  = newMetric("suspect_servers", "Servers that have sent a forged reply since the agent started.")
	laggingMetric   = newMetric("lagging_servers", "Active servers that stay behind although they are being repaired.")
	unsavedMetric   = newMetric("positions_unsaved", "1 while the agent cannot save the servers' disk positions.")
	archiveMetric   = newMetric("archive_failing", "1 while the agent's archive is stopped, damaged or unable to store values.")
	epochMetric     = newMetric("map_epoch", "Epoch of the agent's cluster map.")
)

func newMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("maskstore_repair_"+name, help, labels, nil)
}

// collector reads the agent's state at each scrape.
type collector struct{ *daemon }

// Describe sends nothing, because the set of suspects changes.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	sendGauge := func(metric *prometheus.Desc, value int, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(metric, prometheus.GaugeValue, float64(value), labels...)
	}
	sendCounter := func(metric *prometheus.Desc, value uint64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(metric, prometheus.CounterValue, float64(value), labels...)
	}
	var statistics agent.Statistics
	var belowQuorumCount int
	c.RunTask(func() { statistics, belowQuorumCount = c.agent.GetStatistics(), c.agent.CountPartitionsBelowQuorum() })
	sendGauge(agentsMetric, statistics.AgentCount)
	sendGauge(quorumMetric, belowQuorumCount)
	sendGauge(serversMetric, statistics.ActiveServerCount, "active")
	sendGauge(serversMetric, statistics.RecoveringServerCount, "recovering")
	sendGauge(serversMetric, statistics.UnreachableServerCount, "unreachable")
	sendCounter(copiedMetric, statistics.CopiedRecordCount)
	sendCounter(removedMetric, statistics.RemovedVersionCount)
	sendCounter(activatedMetric, statistics.ActivatedPartitionCount)
	sendGauge(epochMetric, int(c.coordinator.Map().Epoch))
	isUnsaved := 0
	if c.positions.checkSaved(time.Now()) != nil {
		isUnsaved = 1
	}
	sendGauge(unsavedMetric, isUnsaved)
	isArchiveFailing := 0
	if c.checkArchive() != nil {
		isArchiveFailing = 1
	}
	sendGauge(archiveMetric, isArchiveFailing)
	c.collectArchiveMetrics(metrics)

	report := c.getReport()
	sendGauge(undecidedMetric, len(report.Undecided))
	sendGauge(suspectsMetric, len(report.Suspects))
	sendGauge(laggingMetric, len(report.Lagging))
	for _, server := range c.coordinator.Map().Servers {
		sendGauge(backlogMetric, report.Backlog[server.ID], server.ID)
	}
	for _, suspect := range report.Suspects {
		sendCounter(forgeriesMetric, suspect.DigestMismatches, suspect.ID, suspect.Site, "digest_mismatch")
		sendCounter(forgeriesMetric, suspect.FalseCommits, suspect.ID, suspect.Site, "false_commit")
		sendCounter(forgeriesMetric, suspect.MalformedReplies, suspect.ID, suspect.Site, "malformed")
	}
}
