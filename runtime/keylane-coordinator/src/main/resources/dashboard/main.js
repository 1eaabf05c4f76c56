import { createCharts } from "./charts.js";
import {
  createElement,
  createSentence,
  formatDuration,
  formatNumber,
  formatTime,
  renderChildren,
  renderTable,
  toKnownValue,
} from "./elements.js";
import { createGraph } from "./graph.js";

const REFRESH_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 8000;
const MAX_DATA_AGE_MILLIS = 3000;
const MAX_INCIDENT_COUNT = 20;
const KEY_REPORT_MILLIS = 4000;
const TOKEN_KEY = "keylane-token";

const getElement = (id) => document.getElementById(id);

/** The time of the data on the page, or null. */
let dataEpochMillis = null;

/** The status on the page, or null. */
let lastStatus = null;

/** Until this time, the tasks of a new attempt may not have reported their keys. */
let keyReportEpochMillis = 0;

/** Returns `aliveText` for a node that has reported recently. */
function describeLiveness(node, aliveText) {
  if (node.is_alive) {
    return aliveText;
  }
  return node.is_unknown ? "unknown" : "unreachable";
}

function formatEpoch(worker, epoch) {
  return worker.is_alive && worker.task_count > 0 ? epoch : "n/a";
}

function showDiagnosis(text) {
  renderChildren("diagnosis", createSentence(text));
  getElement("diagnosis").dataset.condition = text.split(":")[0];
}

function showSummary(items) {
  renderChildren("summary", ...items.map((item) => createElement("span", {}, item)));
}

function renderHeader({ jobs, status, samples }) {
  document.title = `${status.job} - Keylane`;
  renderChildren(
    "jobs",
    ...jobs.map((job) =>
      createElement(
        "a",
        { href: `?${new URLSearchParams({ job })}`, ...(job === status.job && { "aria-current": "page" }) },
        job,
      ),
    ),
  );
  const watermark =
    samples.length === 0 ? "n/a" : (new Date(samples.at(-1).watermark ?? Number.NaN).toJSON() ?? "none");
  const underReplicatedCount = status.storage_nodes.some((node) => node.is_unknown)
    ? "n/a"
    : status.under_replicated_shard_count;
  showSummary([
    status.job_state,
    `attempt ${status.attempt}`,
    `watermark ${watermark}`,
    `${underReplicatedCount} of ${status.key_group_count} shards under-replicated`,
    `leader ${status.leader}`,
  ]);
  showDiagnosis(status.diagnosis);
}

function renderFigures({ diagnosis, findings, measurements, output_age_millis, worker_latencies }) {
  const slowest = worker_latencies[0];
  const figures = {
    "Age of the visible output": formatDuration(output_age_millis),
    "Input, records/s": formatNumber(toKnownValue(measurements.records_per_second)),
    "Unread records": formatNumber(toKnownValue(measurements.source_lag)),
    "Slowest worker": createSentence(
      slowest ? `${slowest.worker}: ${formatDuration(slowest.long_phase_millis)} in ${slowest.long_phase}` : "n/a",
    ),
  };
  renderChildren(
    "figures",
    ...Object.entries(figures).map(([title, value]) =>
      createElement("section", {}, createElement("h2", {}, title), value),
    ),
  );
  renderChildren(
    "findings",
    ...findings
      .filter(({ description }) => !diagnosis.includes(description))
      .map(({ description }) => createElement("li", {}, createSentence(description))),
  );
}

function renderLatencies({ findings, worker_latencies }) {
  renderTable(
    "latencies",
    worker_latencies,
    {
      Worker: (latency) => latency.worker,
      Total: (latency) => latency.total_millis,
      "Epoch close": ({ phases }) => phases.close_millis,
      Barrier: ({ phases }) => phases.barrier_millis,
      Alignment: ({ phases }) => phases.alignment_millis,
      Drain: ({ phases }) => phases.drain_millis,
      Staging: ({ phases }) => phases.staging_millis,
      Commit: ({ phases }) => phases.commit_millis,
      Publication: ({ phases }) => phases.publication_millis,
    },
    (latency) => findings.some(({ cause, nodes }) => cause === "WORKER_SLOW" && nodes.includes(latency.worker)),
    "n/a",
  );
}

function renderJobTables({ status, checkpoints }) {
  if (lastStatus !== null && lastStatus.attempt !== status.attempt) {
    keyReportEpochMillis = Date.now() + KEY_REPORT_MILLIS;
  }
  const areKeysKnown = status.measurements.records_per_second >= 0 && Date.now() >= keyReportEpochMillis;
  getElement("keys-note").textContent = areKeysKnown || status.keys.length === 0 ? "" : "Further keys: n/a";
  const omittedCount = status.incidents.length - MAX_INCIDENT_COUNT;
  getElement("incidents-note").textContent =
    omittedCount > 0 ? `${omittedCount} earlier ones are in keylane status --json` : "";
  renderTable(
    "keys",
    status.keys,
    {
      Operator: (key) => key.operator,
      Key: (key) => key.key,
      "Records/s": (key) => formatNumber(key.records_per_second),
      Task: (key) => key.task,
      Worker: (key) => key.worker,
      "Key group": (key) => key.key_group,
      Queued: (key) => key.queue_length,
      "Drain, ms": (key) => key.drain_millis,
    },
    (key) => key.is_slow,
    areKeysKnown ? "None" : "n/a",
  );
  renderTable(
    "checkpoints",
    checkpoints,
    {
      Identifier: (checkpoint) => checkpoint.identifier,
      Time: (checkpoint) => formatTime(checkpoint.completion_epoch_millis),
      ms: (checkpoint) => checkpoint.duration_millis,
      Outcome: (checkpoint) => createSentence(checkpoint.decline_reason || checkpoint.outcome.toLowerCase()),
    },
    (checkpoint) => checkpoint.outcome === "DECLINED",
  );
  renderTable(
    "tasks",
    status.busiest_tasks,
    {
      Task: (task) => task.task,
      Worker: (task) => task.worker,
      "Records/s": (task) => formatNumber(task.records_per_second),
      "Thread busy": (task) => `${Math.round(100 * task.busy_fraction)}%`,
    },
    (task) => task.busy_fraction >= 0.85,
  );
  renderTable(
    "incidents",
    status.incidents
      .toSorted((first, second) => first.epoch_millis - second.epoch_millis)
      .slice(-MAX_INCIDENT_COUNT)
      .reverse(),
    {
      Time: (incident) => new Date(incident.epoch_millis).toLocaleString("en-GB"),
      Node: (incident) => incident.node,
      "Output gap": ({ output_gap_millis }) => (output_gap_millis < 0 ? "ongoing" : formatDuration(output_gap_millis)),
      Description: (incident) => createSentence(incident.description),
    },
    (incident) => incident.output_gap_millis < 0,
  );
}

function renderNodeTables(status) {
  renderTable(
    "coordinators",
    status.coordinators,
    {
      Node: (node) => node.name,
      Role: (node) => (node.name === status.leader ? "leader" : "follower"),
      Health: (node) => createSentence(describeLiveness(node, node.failure || "alive")),
      "Cut off from": (node) => createSentence(node.unreachable_nodes.join(", ")),
    },
    (node) => !node.is_alive || node.failure !== "" || node.unreachable_nodes.length > 0,
  );
  renderTable(
    "workers",
    status.workers,
    {
      Node: (worker) => worker.name,
      Tasks: (worker) => worker.task_count,
      "Waits for": (worker) => createSentence(describeLiveness(worker, worker.wait_reason)),
      Acknowledged: (worker) => formatEpoch(worker, worker.acknowledged_epoch),
      Published: (worker) => formatEpoch(worker, worker.published_epoch),
    },
    (worker) => !worker.is_alive,
  );
  renderTable(
    "replicas",
    status.storage_nodes,
    {
      Node: (node) => node.name,
      Health: (node) => createSentence(describeLiveness(node, node.disk_failure || "alive")),
      Zone: (node) => node.zone,
      Shards: (node) => node.shard_count,
      Lagging: (node) => (node.is_alive ? node.lagging_shard_count : "n/a"),
      "Repaired bytes": (node) => formatNumber(node.is_alive ? node.repaired_bytes : null),
    },
    (node) => !node.is_alive || node.lagging_shard_count > 0 || node.disk_failure !== "",
  );
}

async function refreshPage() {
  const token = sessionStorage.getItem(TOKEN_KEY) ?? localStorage.getItem(TOKEN_KEY) ?? "";
  const response = await fetch(`/dashboard/data${location.search}`, {
    headers: { Authorization: `Bearer ${encodeURIComponent(token)}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  getElement("login").hidden = response.status !== 401;
  const data = await response.json();
  if (!response.ok) {
    throw new Error(response.status === 401 ? "the token is missing or wrong" : data.error);
  }
  renderHeader(data);
  renderFigures(data.status);
  renderJobTables(data);
  renderLatencies(data.status);
  renderNodeTables(data.status);
  lastStatus = data.status;
  renderChildren("graph", createGraph(data.graph));
  renderChildren("charts", ...createCharts(data.samples));
  getElement("content").hidden = false;
}

/** A relay accepts a request, and then waits for the leader. */
function describeError(error) {
  if (error.name === "TimeoutError" && lastStatus !== null) {
    return `coordinator '${lastStatus.leader}' does not answer through ${location.host}`;
  }
  return error instanceof TypeError || error.name === "TimeoutError"
    ? `${location.host} does not answer`
    : error.message;
}

function markStale(error) {
  showDiagnosis(`No data: ${describeError(error)}`);
  getElement("content").classList.add("stale");
  if (dataEpochMillis !== null) {
    const age = formatDuration(Date.now() - dataEpochMillis);
    showSummary(["state unknown", `the data below is ${age} old`, `from ${formatTime(dataEpochMillis)}`]);
  }
}

async function refreshPeriodically() {
  const staleTimer = setTimeout(() => {
    // The error of an earlier request says more.
    if (!getElement("content").classList.contains("stale")) {
      markStale(new DOMException("", "TimeoutError"));
    }
  }, MAX_DATA_AGE_MILLIS - REFRESH_INTERVAL_MILLIS);
  try {
    await refreshPage();
    dataEpochMillis = Date.now();
    getElement("content").classList.remove("stale");
  } catch (error) {
    markStale(error);
  }
  clearTimeout(staleTimer);
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MILLIS);
}

/**
 * Stores the token of a link for all tabs, and returns whether `link` has one. It expires with its `keylane dashboard`
 * process. The cluster's monitor.token does not expire, so it stays in the tab in which it was entered.
 */
function storeLinkToken(link) {
  const token = link.split("#token=")[1];
  if (token) {
    sessionStorage.removeItem(TOKEN_KEY);
    localStorage.setItem(TOKEN_KEY, token);
  }
  return Boolean(token);
}

/** A fragment is never sent to a server. It also leaves the address bar at once. */
function consumeFragment() {
  if (storeLinkToken(location.hash)) {
    history.replaceState(null, "", location.pathname + location.search);
  }
}

addEventListener("hashchange", consumeFragment);
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  const text = getElement("token").value.trim();
  if (!storeLinkToken(text)) {
    sessionStorage.setItem(TOKEN_KEY, text);
  }
});
consumeFragment();
refreshPeriodically();
