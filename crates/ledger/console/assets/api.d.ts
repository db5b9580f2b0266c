// The JSON that the console's server returns.

export type NodeState = "unknown" | "unreachable" | "catching_up" | "lagging" | "ready";

export interface NodeHealth {
  key: string;
  state: NodeState;
  height: number | null;
  lag_blocks: number | null;
  lag_ms: number | null;
}

export interface Committee {
  threshold: number;
  nodes: NodeHealth[];
}

export interface ClaimTotals {
  pending: number;
  challenged: number;
  defended: number;
  challenge_deadline_in_ms: number | null;
  response_deadline_in_ms: number | null;
}

export interface Venue {
  id: number;
  is_retired: boolean;
  decision: Committee;
  instruction: Committee;
  claims: ClaimTotals;
  collateral: {
    available: number;
    locked: number;
    free_claims: number;
    locked_claims: number;
    evidence_weight_ratio: number;
    is_suspended: boolean;
  } | null;
}

export interface Sample {
  second: number;
  trades: number;
  settlements: number;
  challenges: number;
  latency_ms: number | null;
  interval_ms: number | null;
}

export interface RecordSummary {
  height: number;
  index: number;
  wall_time_ms: number;
  kind: string;
  nullifier: string | null;
  venue: number | null;
  deadline_ms: number | null;
}

export interface Dispute extends RecordSummary {
  venue_bond_change: number;
}

export interface Overview {
  network_id: string;
  challenge_window_ms: number;
  response_window_ms: number;
  height: number | null;
  block_age_ms: number | null;
  is_synchronized: boolean;
  has_every_claim: boolean;
  claims: ClaimTotals;
  series: Sample[];
  settlement: Committee;
  venues: Venue[];
  other_nodes: NodeHealth[];
  records: RecordSummary[];
  disputes: Dispute[];
}

export type ReplicaState =
  "active" | "standby" | "starting" | "catching_up" | "recovering" | "unresponsive" | "unknown";

export interface Replica {
  state: ReplicaState;
  site: string | null;
  obstacle: string | null;
}

export interface Deployment {
  gateways: { name: string; replicas: Replica[] }[];
  sites: {
    is_survivable: boolean;
    losses: { site: string; process_count: number; shortfalls: string[] }[];
    lines: string[];
  };
}

export interface BlockPage {
  certificate: {
    header: { height: number; wall_time_ms: number; ledger_time_ms: number };
    signed_height: number;
    digest: string;
    signers: { index: number; key: string | null; signature: string }[];
  };
  record_count: number;
  records: RecordSummary[];
}

export interface NullifierSearch {
  blocks: BlockPage[];
  next_from: number | null;
  searched_height: number;
  is_final: boolean;
}
