package client

import "github.com/escrowd/escrowd/api"

// These documents are described in package [api].
//
//nolint:revive // An alias needs no comment of its own.
type (
	Cluster         = api.Cluster
	Site            = api.Site
	Node            = api.Node
	Shard           = api.Shard
	Link            = api.Link
	Replica         = api.Replica
	ClusterStatus   = api.ClusterStatus
	NodeStatus      = api.NodeStatus
	ShardStatus     = api.ShardStatus
	LogPosition     = api.LogPosition
	Finding         = api.Finding
	Audit           = api.Audit
	ShardAudit      = api.ShardAudit
	AuditList       = api.AuditList
	Event           = api.Event
	EventPage       = api.EventPage
	Window          = api.Window
	BootstrapStatus = api.BootstrapStatus
	PendingShard    = api.PendingShard
)

// Values of NodeStatus.State and ShardStatus.State.
const (
	NodeReady        = api.NodeReady
	NodeNotReady     = api.NodeNotReady
	NodeUnreachable  = api.NodeUnreachable
	ShardServing     = api.ShardServing
	ShardDegraded    = api.ShardDegraded
	ShardStopped     = api.ShardStopped
	ShardUnreachable = api.ShardUnreachable
)
