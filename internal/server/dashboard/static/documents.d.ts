// The JSON documents of overview.go and pools.go.

export interface Overview {
  node: string;
  dev_cluster: boolean;
  sites: Site[];
  measured_node_count: number;
  rates: { granted: number; sold_out: number; unavailable: number };
  p50: Wait | null;
  p99: Wait | null;
  problems: { shard: string; node: string; text: string; leaderless: boolean }[];
  problem_count: number;
  leaderless_shard_count: number;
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
  total_count: number;
  scan_age_s: number;
  scan_complete: boolean;
}

export interface Pool {
  name: string;
  limit: number;
  allocated: number;
  held: number;
  complete: boolean;
  sites: { free: number; complete: boolean }[];
}

export interface Fault {
  action: "cut" | "heal" | "pause" | "resume";
  nodes?: string[];
  sites?: string[];
}
