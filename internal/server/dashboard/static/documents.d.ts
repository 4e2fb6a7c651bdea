// The JSON documents of overview.go, pools.go, availability.go and GET /v1/cluster/status.

export interface Overview {
  node: string;
  dev_cluster: boolean;
  sites: Site[];
  measured_node_count: number;
  rates: { granted: number; sold_out: number; unavailable: number; closed: number };
  p50: Wait | null;
  p99: Wait | null;
}

export interface Wait {
  bound_ms: number;
  exceeds_bound: boolean;
}

export interface Site {
  name: string;
  shard_count: number;
  nodes: ClusterNode[];
  links: LinkSummary[];
  cuts: boolean[];
}

export interface ClusterNode {
  name: string;
  url: string;
  state: "ready" | "not_ready" | "silent" | "failed";
  error: string;
  drained: boolean;
  led_shard_count: number;
  grant_rate: number;
}

export interface LinkSummary {
  direct: number;
  relayed: number;
  unreachable: number;
  rtt_ms: number;
}

export interface Pools {
  pools: Pool[];
  match_count: number;
  page: number;
  page_count: number;
  complete: boolean;
}

export interface Pool {
  name: string;
  limit: number;
  allocated: number;
  unverified_excess: number;
  held: number;
  available: number;
  limiting_ancestor: string;
  quarantined: number;
  awaits_settlement: boolean;
  request_rate: number;
  closed: boolean;
  closed_by_call: boolean;
  closed_ancestor: string;
  open_channels: string[];
  opens_at_ms: number;
  opening_channel: string;
  complete: boolean;
  adds_up_to_limit: boolean;
  sites: { free: number; complete: boolean; weight: number }[];
}

export interface ClusterStatus {
  node: string;
  shards: ShardStatus[];
  findings: Finding[];
}

export interface ShardStatus {
  name: string;
  state: "serving" | "degraded" | "stopped" | "unreachable";
  positions: { node: string; problem?: string }[];
}

export interface Finding {
  shards?: string[];
  nodes?: string[];
  problem: string;
  action: string;
  runbook: string;
}

export interface Fault {
  action: "cut" | "heal" | "pause" | "resume";
  nodes?: string[];
  sites?: string[];
}
