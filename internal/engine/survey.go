package engine

import (
	"maps"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/buildinfo"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// survey collects the nodes' reports over the peer network, which needs no new connection to a responding node.
type survey struct {
	id      uint64
	reports map[topology.NodeID]*protocol.NodeReport
}

// BeginSurvey discards the reports of the previous survey, including those still in flight.
func (engine *Engine) BeginSurvey() {
	engine.survey = survey{id: engine.config.Random.Uint64(), reports: map[topology.NodeID]*protocol.NodeReport{}}
}

// RequestReports asks nodes for a report, which replaces any earlier one of the current survey.
func (engine *Engine) RequestReports(nodes []topology.NodeID) {
	if engine.survey.reports == nil { // The survey began on the engine that this one replaced.
		engine.BeginSurvey()
	}
	for _, node := range nodes {
		if node == engine.config.Node {
			engine.survey.reports[node] = engine.makeReport()
		} else {
			engine.sendStatusMessage(node, protocol.StatusMessage{SurveyID: engine.survey.id})
		}
	}
}

// GetReports returns the reports of the current survey, which must not be modified.
func (engine *Engine) GetReports() map[topology.NodeID]*protocol.NodeReport {
	return maps.Clone(engine.survey.reports)
}

func (engine *Engine) receiveStatusMessage(from topology.NodeID, message protocol.StatusMessage) {
	if message.Report == nil {
		engine.sendStatusMessage(from, protocol.StatusMessage{SurveyID: message.SurveyID, Report: engine.makeReport()})
	} else if engine.survey.reports != nil && message.SurveyID == engine.survey.id {
		engine.survey.reports[from] = message.Report
	}
}

func (engine *Engine) sendStatusMessage(to topology.NodeID, message protocol.StatusMessage) {
	packet := engine.packets.getPacket(to)
	packet.StatusMessages = append(packet.StatusMessages, message)
}

// makeReport also makes the leaders probe their holders, so that an idle shard repairs what the status finds.
func (engine *Engine) makeReport() *protocol.NodeReport {
	for _, leader := range engine.leaders {
		if leader.copySender != nil {
			leader.copySender.RequestProbe()
		}
	}
	copies, _ := engine.copies.ListCopies()
	report := &protocol.NodeReport{
		Version: buildinfo.GetVersion(), IsReady: engine.IsReady(), Replicas: engine.getReplicaStatuses(), Witnessed: engine.replicas.ListWitnessed(),
		ClusterVersion: engine.GetClusterVersion(), MinClusterVersion: protocol.SupportedVersions.Min, MaxClusterVersion: protocol.SupportedVersions.Max,
		OffSite: protocol.CopyReport{Copies: copies, Records: engine.copies.ListHolderRecords()}, Map: engine.makeMapReport(),
	}
	if writtenAt := engine.config.DiskWrittenAt; !writtenAt.IsZero() {
		report.DiskAge = time.UnixMilli(engine.now.WallMillis).Sub(writtenAt)
	}
	return report
}

func (engine *Engine) makeMapReport() protocol.MapReport {
	cluster, report := engine.config.Cluster, protocol.MapReport{KnownMapVersion: engine.getKnownMapVersion()}
	for _, site := range cluster.Sites {
		report.NodeCounts = append(report.NodeCounts, len(site.Nodes))
	}
	report.DrainedNodes = slices.DeleteFunc(cluster.ListNodes(), func(node topology.NodeID) bool { return !cluster.GetNode(node).Drained })
	return report
}
