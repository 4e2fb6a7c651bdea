package node

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	surveyPollInterval = 100 * time.Millisecond
	// A survey asks every node again at this interval, which repairs a loss and keeps the early reports current.
	surveyRepeatInterval = 500 * time.Millisecond
	// surveyTimeout outlasts the transport's switch to another gateway or to a relay.
	surveyTimeout = 2500 * time.Millisecond
)

// SurveyNodes returns the report of each node that responds within surveyTimeout, or none if the loop is
// blocked, has ended or has just been reopened. Concurrent calls share one result, which must not be modified.
func (node *Node) SurveyNodes() map[topology.NodeID]*protocol.NodeReport {
	reports, _, _ := node.surveys.Do("", func() (any, error) { return node.collectReports(), nil })
	return reports.(map[topology.NodeID]*protocol.NodeReport)
}

func (node *Node) collectReports() map[topology.NodeID]*protocol.NodeReport {
	cluster := node.GetCluster()
	targets := slices.DeleteFunc(cluster.ListNodes(), func(id topology.NodeID) bool { return cluster.GetNode(id).IsRemoved() })
	for elapsed := time.Duration(0); ; elapsed += surveyPollInterval {
		reports, hasResult := queryLoop(node, func() map[topology.NodeID]*protocol.NodeReport {
			if elapsed == 0 {
				node.engine.BeginSurvey()
			}
			if elapsed%surveyRepeatInterval == 0 && elapsed < surveyTimeout {
				node.engine.RequestReports(targets)
			}
			return node.engine.GetReports()
		})
		if !hasResult || len(reports) >= len(targets) || elapsed >= surveyTimeout {
			return reports
		}
		time.Sleep(surveyPollInterval)
	}
}
