// Renders API responses. `openapi.yaml` describes the fields.

import { createElement, createHint, createLabel, createSvgElement, createTable } from "./dom.js";
import { formatCount, formatDuration, formatTime } from "./dom.js";

/**
 * @typedef {{height: number, prepare_count: number, commit_count: number}} BlockVotes
 * @typedef {{blocks_in_flight: BlockVotes[], root_view: {term: number, rank: number}}} Gateway
 * @typedef {{center: number, epoch: number, size: number | null, root_final_size: number, root_lag_ms: number | null,
 *   is_accepting: boolean, validator_count: number, validators: {is_ready: boolean}[], gateway: Gateway | null}} Center
 * @typedef {{center: number, epoch: number, is_ruled: boolean, culprits: number[], root_final_size: number,
 *   branches: {size: number, root: string, signers: number[]}[]}} Fork
 * @typedef {{time_ms: number, head: {height: number, hash: string, view: {term: number, rank: number}},
 *   satellites: {satellite: number}[], quorum_size: number, centers: Center[], forks: Fork[]}} Overview
 * @typedef {{start_ms: number, end_ms: number, sender: number, receiver: number}} Pass
 * @typedef {Record<number, {name: string}>} Principals
 * @typedef {{expected_ms: number | null}} Estimate
 * @typedef {{root_final: Estimate, uplinked: Estimate, warning: string | null}} Forecast
 * @typedef {{id: string, stage: string, class: string, is_authorized: boolean,
 *   location: {log: {center: number, epoch: number}, index: number},
 *   command: {order: {satellite: number, not_before: number, not_after: number, action: {kind: string}},
 *   signatures: [number, string][]}, forecast: Forecast | null}} Command
 * @typedef {{center: number, position: string, status: string, leaf: {time_ms: number, client: number, entry: object},
 *   proof: object}} ProvenEntry
 */

const HOUR_MS = 3_600_000;
export const TIMELINE_PAST_MS = 2 * HOUR_MS;
export const TIMELINE_FUTURE_MS = 10 * HOUR_MS;
const FIRST_CENTER = 1001;
const GOOD_STATES = ["root-final", "executed", "accepted"];
const ROOT_FINAL_STAGES = ["awaiting-uplink", "uplinked"];
const PENDING_STATES = ["ground-final", "awaiting-approval", "awaiting-root", "awaiting-uplink", "uplinked"];

/** @type {(state: string) => HTMLElement} */
const createStateLabel = (state) =>
  createLabel(GOOD_STATES.includes(state) ? "good" : PENDING_STATES.includes(state) ? "pending" : "bad", state);

/** @type {(center: number) => string} */
const selectCenterColor = (center) => `hsl(${((center - FIRST_CENTER) * 57 + 20) % 360} 75% 65%)`;

/** @type {(overview: Overview) => Node[]} */
export function renderSummary({ time_ms, head, satellites, quorum_size }) {
  const proposer = head.view.rank === 0 ? "sequencer" : `rank ${head.view.rank}`;
  return [
    ["Mission time", formatTime(time_ms)],
    ["Root head", `#${head.height} · ${head.hash.slice(0, 12)}`],
    ["Proposer", head.height === 0 ? "no block yet" : `${proposer}, term ${head.view.term}`],
    ["Quorum", `${quorum_size} of ${satellites.length} satellites`],
  ].map(([name, value]) => createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)));
}

/** @type {(overview: Overview) => Node} */
export function renderCenters({ centers }) {
  const rows = centers.map((center) => [
    center.center,
    center.epoch,
    center.is_accepting ? createLabel("good", "accepting") : createLabel("bad", "stopped"),
    `${center.validators.filter((validator) => validator.is_ready).length} of ${center.validator_count}`,
    center.gateway ? "up" : createLabel("bad", "down"),
    center.size === null ? "unknown" : formatCount(center.size),
    formatCount(center.root_final_size),
    center.root_lag_ms === null ? "unknown" : formatDuration(center.root_lag_ms),
  ]);
  return createTable(["Center", "Epoch", "State", "Validators", "Gateway", "Entries", "Root-final", "Root lag"], rows);
}

/** @type {(overview: Overview) => Node} */
export function renderVotes({ centers, satellites, quorum_size }) {
  const blocks = centers.find((center) => center.gateway)?.gateway?.blocks_in_flight ?? [];
  if (blocks.length === 0) return createHint("No block is waiting for votes.");
  const [width, top, bottom, left] = [640, 22, 170, 28];
  /** @type {(voteCount: number) => number} */
  const scaleCount = (voteCount) => bottom - (voteCount / satellites.length) * (bottom - top);
  const step = Math.min((width - left) / blocks.length, 48);
  const bars = blocks.flatMap((block, index) =>
    /** @type {const} */ (["prepare", "commit"]).map((phase, column) => {
      const voteCount = block[`${phase}_count`];
      const [x, y] = [left + (index + column * 0.42) * step, scaleCount(voteCount)];
      const title = createSvgElement("title", {}, `Block ${block.height}: ${voteCount} ${phase} votes`);
      return createSvgElement("rect", { class: phase, x, y, width: step * 0.4, height: bottom - y + 1 }, title);
    }),
  );
  const labelStep = Math.ceil(44 / step);
  const heights = blocks.flatMap((block, index) =>
    index % labelStep ? [] : [createSvgElement("text", { x: left + index * step, y: bottom + 15 }, `#${block.height}`)],
  );
  const quorumY = scaleCount(quorum_size);
  return createSvgElement(
    "svg",
    { viewBox: `0 0 ${width} 190`, role: "img", "aria-label": "Prepare and commit votes per block" },
    ...bars,
    ...heights,
    createSvgElement("line", { class: "marker", x1: left, x2: width, y1: quorumY, y2: quorumY }),
    createSvgElement("text", { x: 4, y: quorumY + 4 }, quorum_size),
    ...createLegendItem(width - 210, "prepare votes", { class: "prepare" }),
    ...createLegendItem(width - 105, "commit votes", { class: "commit" }),
  );
}

/** @type {(x: number, text: string, paint: Record<string, string>) => SVGElement[]} */
const createLegendItem = (x, text, paint) => [
  createSvgElement("rect", { x, y: 2, width: 10, height: 10, ...paint }),
  createSvgElement("text", { x: x + 14, y: 11 }, text),
];

/** @type {(overview: Overview, passes: Pass[]) => Node} */
export function renderPasses({ time_ms, satellites, centers }, passes) {
  const [width, left, top] = [1400, 48, 22];
  const rowHeight = Math.max(2, Math.min(8, 260 / satellites.length));
  const bottom = top + satellites.length * rowHeight;
  const [startMs, endMs] = [time_ms - TIMELINE_PAST_MS, time_ms + TIMELINE_FUTURE_MS];
  /** @type {(timeMs: number) => number} */
  const scaleTime = (timeMs) => left + Math.max(0, (timeMs - startMs) / (endMs - startMs)) * (width - left);
  const rowTops = new Map(satellites.map(({ satellite }, row) => [satellite, top + row * rowHeight]));
  const shapes = [];
  for (let hourMs = Math.max(0, Math.ceil(startMs / HOUR_MS) * HOUR_MS); hourMs < endMs; hourMs += HOUR_MS) {
    const x = scaleTime(hourMs);
    shapes.push(createSvgElement("line", { class: "grid", x1: x, x2: x, y1: top, y2: bottom }));
    shapes.push(createSvgElement("text", { x, y: bottom + 14, "text-anchor": "middle" }, formatTime(hourMs)));
  }
  for (const pass of passes) {
    const [satellite, peer] = pass.sender < FIRST_CENTER ? [pass.sender, pass.receiver] : [pass.receiver, pass.sender];
    const [x, y] = [scaleTime(pass.start_ms), rowTops.get(satellite)];
    if (y === undefined) continue;
    /** @type {Record<string, string>} */
    const paint = peer < FIRST_CENTER ? { class: "crosslink" } : { fill: selectCenterColor(peer) };
    const title = createSvgElement("title", {}, `Satellite ${satellite} and ${peer} at ${formatTime(pass.start_ms)}`);
    const size = { width: scaleTime(pass.end_ms) - x, height: rowHeight - 1 };
    shapes.push(createSvgElement("rect", { x, y, rx: 1, ...size, ...paint }, title));
  }
  [...rowTops].forEach(([satellite, y], row) => {
    if (row % Math.ceil(40 / rowHeight) === 0)
      shapes.push(createSvgElement("text", { x: 0, y: y + 8 }, `sat ${satellite}`));
  });
  const nowX = scaleTime(time_ms);
  return createSvgElement(
    "svg",
    { viewBox: `0 0 ${width} ${bottom + 20}`, role: "img", "aria-label": "Planned passes per satellite" },
    ...shapes,
    createSvgElement("line", { class: "marker", x1: nowX, x2: nowX, y1: top - 4, y2: bottom }),
    ...createLegendItem(left, "crosslink", { class: "crosslink" }),
    ...centers.flatMap(({ center }, index) =>
      createLegendItem(left + 80 + index * 54, String(center), { fill: selectCenterColor(center) }),
    ),
  );
}

/** @type {(command: Command) => string} */
const describeStage = ({ stage, is_authorized }) =>
  stage === "window-ended" && !is_authorized ? "not approved in time" : stage;

/** @type {(commands: Command[], principals: Principals, selectCommand: (command: Command) => void) => Node} */
export function renderCommands(commands, principals, selectCommand) {
  if (commands.length === 0) return createHint("No hazardous command has been logged.");
  /** @type {(command: Command) => number} */
  const rankCommand = (command) => (PENDING_STATES.includes(command.stage) ? 0 : 1);
  const sorted = commands.toSorted(
    (left, right) =>
      rankCommand(left) - rankCommand(right) || right.command.order.not_before - left.command.order.not_before,
  );
  const rows = sorted.map((command) => {
    const { id, stage, location, forecast } = command;
    const { order, signatures } = command.command;
    const link = createElement("button", { class: "link", title: id }, id.slice(0, 12));
    link.addEventListener("click", () => selectCommand(command));
    /** @type {(timeMs: number | null | undefined) => string} */
    const formatForecast = (timeMs) =>
      timeMs === undefined ? "" : timeMs === null ? "not in plan" : formatTime(timeMs);
    const windowEnd = formatTime(order.not_after);
    return [
      link,
      location.log.center,
      order.satellite,
      order.action.kind,
      signatures.map(([principal]) => principals[principal]?.name ?? principal).join(", "),
      createStateLabel(describeStage(command)),
      ROOT_FINAL_STAGES.includes(stage) ? "reached" : formatForecast(forecast?.root_final.expected_ms),
      formatForecast(forecast?.uplinked.expected_ms),
      forecast?.warning ? createLabel("bad", `${windowEnd}: ${forecast.warning}`) : windowEnd,
    ];
  });
  const headings = ["Command", "Center", "Satellite", "Action", "Signers", "Stage"];
  return createTable([...headings, "Forecast: root-final", "Forecast: uplink", "Valid until"], rows);
}

/** @type {(fork: Fork) => Node} */
export function renderFork({ center, epoch, is_ruled, culprits, root_final_size, branches }) {
  const index = formatCount(root_final_size);
  const ruling = is_ruled
    ? `The root has closed the epoch: entries from index ${index} are orphaned.`
    : `The root has not ruled: entries from index ${index} are contested.`;
  const summary = `Center ${center}, epoch ${epoch}: validators ${culprits.join(", ")} signed two branches. ${ruling}`;
  const rows = branches.map(({ size, root, signers }) => [
    formatCount(size),
    createElement("code", {}, root),
    signers.join(", "),
  ]);
  return createElement("div", {}, createElement("p", {}, summary), createTable(["Size", "Root", "Signers"], rows));
}

/** @type {(entry: ProvenEntry) => Node} */
export function renderEntry({ center, position, status, leaf, proof }) {
  const file = URL.createObjectURL(new Blob([JSON.stringify(proof, null, 2)], { type: "application/json" }));
  const download = createElement("a", { href: file, download: "proof.json" }, "proof.json");
  const row = [center, position, createStateLabel(status), formatTime(leaf.time_ms), leaf.client, download];
  return createElement(
    "div",
    {},
    createTable(["Center", "Position", "Status", "Logged", "Client", "Proof for orbital verify"], [row]),
    createElement("pre", {}, JSON.stringify(leaf.entry, null, 2)),
  );
}
