// The responses of the API, as far as the console reads them. `openapi.yaml` describes the fields.

export interface Principal {
  name: string;
  key: string;
  roles: string[];
}

export interface Identity extends Principal {
  principal: number;
  genesis_hash: string;
  mission_start_unix_ms: number;
  clock_speed: number;
}

export interface Overview {
  time_ms: number;
  age_ms: number;
  head_age_ms: number | null;
  head: { height: number; hash: string; view: { term: number; rank: number } };
  satellites: { satellite: number; incarnation: number; next_pass: Downlink | null }[];
  quorum_size: number;
  has_witness_votes: boolean;
  blocks_in_flight: { height: number; prepare_count: number; commit_count: number; witness_count: number }[] | null;
  centers: Center[];
  retired_centers: { center: number; epoch: number }[];
  forks: Fork[];
  center_alerts: { log: { center: number; epoch: number }; kind: string; text: string }[];
  has_plan: boolean;
  health: FleetHealth;
  planner: { state: "unused" | "active" | "down"; instances: PlannerInstance[] } | null;
  outages: { node: number; start_ms: number; end_ms: number }[] | null;
  maintenance: { node: number; start_ms: number; end_ms: number }[] | null;
  command_alerts: { items: CommandAlert[]; approvals: { id: string; satellite: number; is_due: boolean }[] } | null;
}

export interface PlannerInstance {
  instance: string;
  input_error: string | null;
  cycle_error: string | null;
  element_age_h: number | null;
  endpoint_errors: [string, string][];
}

export interface CommandAlert {
  id: string;
  satellite: number;
  kind: "held" | "at-risk" | "cancellation-at-risk" | "cancellation-requested" | "overdue" | "missed";
  on_time_probability: number | null;
  obstacle: string | null;
}

export interface FleetHealth {
  satellites: Record<number, NodeHealth>;
  stations: Record<number, NodeHealth>;
  non_voting_satellites: number[];
  unreliable_satellites: number[];
  quorum: {
    state: "reachable" | "at-risk" | "lost" | "unknown";
    size: number;
    voting_count: number;
    unknown_count: number;
  };
}

export interface NodeHealth {
  state: "responsive" | "silent" | "down" | "unreachable" | "unknown";
  last_heard_at_ms: number | null;
  consecutive_miss_count: number;
  observed_pass_count: number;
  failed_pass_count: number;
}

export interface Downlink {
  center: number;
  start_ms: number;
}

export interface Center {
  center: number;
  epoch: number;
  state: "accepting" | "stopped" | "forked" | "unknown";
  size: number | null;
  root_final_size: number;
  root_lag_ms: number | null;
  unavailable_count: number | null;
  validator_count: number;
  ready_validator_count: number | null;
  validators: object[];
  gateway: Gateway | null;
  mirror: {
    mirrored_size: number | null;
    lag_ms: number | null;
    unmirrored_anchored_count: number | null;
    anchor_wait_ms: number | null;
  } | null;
}

export interface Gateway {
  center: number;
  outcome_chains: ChainStatus[];
  satellite_clock_offsets_ms: [number, number][];
  plan: { ends_at: number };
}

export interface ChainStatus {
  satellite: number;
  missing_link_count: number;
  branch_count: number;
  lost_disk_count: number;
}

export interface Fork {
  center: number;
  epoch: number;
  is_ruled: boolean;
  culprits: number[];
  root_final_size: number;
  branches: { size: number; root: string; signers: number[]; first_index: number | null }[];
}

export interface Pass {
  start_ms: number;
  end_ms: number;
  sender: number;
  receiver: number;
  result: "heard" | "missed" | "gateway-down" | null;
  has_down_node: boolean;
}

export interface CommandSigner {
  principal: number;
  name: string;
  key: string;
  key_removed_at_ms: number | null;
}

export interface CommandRequest {
  id: string;
  stage: string;
  is_authorized: boolean;
  signers: CommandSigner[];
  issued_at_ms: number;
}

export interface Estimate {
  expected_ms: number | null;
}

export interface Awaited {
  kind: "quorum" | "center" | "target" | "station" | "planned-passes" | "predecessor";
}

/** The server's answer on whether the signed-in principal may take an action. */
export interface Permission {
  is_allowed: boolean;
  effect: string | null;
  /** Another person's request, which the action approves. */
  request: string | null;
  /** What the signature does, or why it is refused. */
  text: string;
  command_ids?: string[];
  /** Of a cancellation, the format in which to write it. */
  format?: number;
  /** Of a selection, the order with a nonce of 0. */
  order_hex?: string;
}

export interface GroupOrder extends CommandRequest {
  role: "original" | "replacement" | "alternative" | "selection";
  choice: string | null;
}

export interface Command extends CommandRequest {
  actions: Record<"approve" | "cancel" | "confirm" | "countersign", Permission> &
    Partial<Record<"select" | "select_none", Permission>>;
  group: { orders: GroupOrder[] } | null;
  pending_countersigners: { name: string }[];
  conflict_details: {
    id: string;
    stage: string;
    author: string | null;
    start_ms: number;
    end_ms: number;
    needs_consent: boolean;
  }[];
  may_have_more_conflicts: boolean;
  attachments?: { digest: string; text: string }[];
  explanation: {
    awaited: string | null;
    is_run_unknown: boolean;
    is_decision_late: boolean;
    decision_deadline_ms: number | null;
    warnings: string[];
    obstacles: { kind: string; text: string }[];
    forecast_state: "available" | "none" | "unknown";
    text: string;
  };
  leaf_hash: string;
  cancellation_request: CommandRequest | null;
  class: "routine" | "hazardous";
  is_terminal: boolean;
  status: string;
  location: { log: { center: number; epoch: number }; index: number };
  claimed_location: Command["location"] | null;
  command: {
    order: {
      satellite: number;
      not_after: number;
      execute_at: number | null;
      tolerance_ms?: number;
      action: { kind: string; bytes?: string; image?: { size: number } };
    };
    signatures: [number, string][];
    sequence?: SequenceProof;
  };
  cancellations: CommandRequest[];
  confirmations: CommandRequest[];
  deliveries: { time: number; event: { kind: "uplinked"; satellite: number } | { kind: "expired" } }[];
  outcomes: { time: number; kind: string }[];
  held_boot: string | null;
  unread_centers: number[];
  forecast: {
    root_final: Estimate;
    uplinked: Estimate;
    executed: Estimate;
    on_time_probability: number;
    warning: string | null;
    awaited: Awaited | null;
  } | null;
  decoded: { result: "decoded" | "ambiguous" | "undecodable"; text: string; warnings?: string[] } | null;
  image_sent_bytes: number | null;
}

export interface CampaignSummary {
  id: string;
  name: string;
  status_counts: Record<string, number>;
  cancellation_request_count: number;
  authorized_cancellation_count: number;
  signers: CommandSigner[];
  issued_at_ms: number;
}

export interface Campaign {
  actions: Record<"approve" | "cancel", Permission>;
  cancellation_request_count: number;
  authorized_cancellation_count: number;
  status_counts: Record<string, number>;
  commands: (Command & { order_hex: string })[];
}

export interface CommandDetail extends Command {
  order_hex: string;
  votes: PendingVotes | null;
}

export interface PendingVotes {
  gateway: number;
  phase: "proposal" | "prepare" | "commit" | "witness" | "final";
  height: number | null;
  voters: number[];
  missing: { satellite: number; is_silent: boolean; next_pass: Downlink | null }[];
}

export interface Page<Item> {
  items: Item[];
  next_cursor: string | null;
  is_complete: boolean;
}

export interface CommandPage extends Page<Command> {
  total_count: number;
  unread_logs: { center: number }[];
}

export interface LoggedEntry {
  center: number;
  position: string;
  status: string;
  command_id?: string;
  leaf_hash: string;
  leaf: { time_ms: number; client: number; entry: { kind: string; satellite?: number; bytes?: string } };
}

export interface ProvenEntry extends LoggedEntry {
  proof: object;
  other_branches?: ProvenEntry[];
}

/** Leads from an order to the root of its sequence, which `signer` has signed in place of the order. */
export interface SequenceProof {
  signer: number;
  command_count: number;
  index: number;
  inclusion: string[];
}
