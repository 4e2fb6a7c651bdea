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

<<<<<<< HEAD
// SurveyNodes returns the report of each node that responds within surveyTimeout, or none if the loop is
// blocked, has ended or has just been reopened. Concurrent calls share one result, which must not be modified.
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
// SurveyNodes returns the report of each node that responds within surveyTimeout. Concurrent calls share
// one result, which must not be modified.
=======
// SurveyNodes returns the report of each node that responds within surveyTimeout, or nil if the event loop is
// blocked. Concurrent calls share one result, which must not be modified.
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
func (node *Node) SurveyNodes() map[topology.NodeID]*protocol.NodeReport {
	reports, _, _ := node.surveys.Do("", func() (any, error) { return node.collectReports(), nil })
	return reports.(map[topology.NodeID]*protocol.NodeReport)
}

func (node *Node) collectReports() map[topology.NodeID]*protocol.NodeReport {
	cluster := node.GetCluster()
	targets := slices.DeleteFunc(cluster.ListNodes(), func(id topology.NodeID) bool { return cluster.GetNode(id).IsRemoved() })
<<<<<<< HEAD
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
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	node.runOnLoop(node.engine.BeginSurvey)
	for elapsed := time.Duration(0); elapsed < surveyTimeout && len(reports) < len(targets); elapsed += surveyPollInterval {
		if elapsed%surveyRepeatInterval == 0 {
			node.runOnLoop(func() { node.engine.RequestReports(targets) })
=======
	for elapsed := time.Duration(0); elapsed < surveyTimeout && len(reports) < len(targets); elapsed += surveyPollInterval {
		reports, _ = queryLoop(node, func() map[topology.NodeID]*protocol.NodeReport {
			if elapsed == 0 {
				node.engine.BeginSurvey()
			}
			if elapsed%surveyRepeatInterval == 0 {
				node.engine.RequestReports(targets)
			}
			return node.engine.GetReports()
		})
		if reports == nil {
			return nil
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
		}
		time.Sleep(surveyPollInterval)
	}
}
