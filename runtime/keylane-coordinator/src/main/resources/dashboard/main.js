import { createCharts } from "./charts.js";
import { createElement, formatNumber, formatTime, renderTable } from "./elements.js";
import { createGraph } from "./graph.js";

const REFRESH_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 10_000;
const TOKEN_KEY = "keylane-token";

const getElement = (id) => document.getElementById(id);

function showDiagnosis(text) {
  getElement("diagnosis").textContent = text;
  getElement("diagnosis").dataset.condition = text.split(":")[0];
}

function renderHeader({ jobs, status, samples }) {
  document.title = `${status.job} - Keylane`;
  getElement("jobs").replaceChildren(
    ...jobs.map((job) =>
      createElement(
        "a",
        { href: `?${new URLSearchParams({ job })}`, ...(job === status.job && { "aria-current": "page" }) },
        job,
      ),
    ),
  );
  const watermark = new Date(samples.at(-1)?.watermark ?? Number.NaN).toJSON() ?? "none";
  getElement("summary").textContent = [
    status.job_state,
    `attempt ${status.attempt}`,
    `watermark ${watermark}`,
    `${status.under_replicated_shard_count} of ${status.key_group_count} shards under-replicated`,
    `leader ${status.leader}`,
  ].join(" · ");
  showDiagnosis(status.diagnosis);
}

function renderTables({ status, checkpoints }) {
  renderTable(
    "keys",
    status.keys,
    {
      Operator: (key) => key.operator,
      Key: (key) => key.key,
      "Key group": (key) => key.key_group,
      "Records/s": (key) => formatNumber(key.records_per_second),
      Queued: (key) => key.queue_length,
      "Drain, ms": (key) => key.drain_millis,
    },
    (key) => key.is_slow,
  );
  renderTable(
    "checkpoints",
    checkpoints,
    {
      Identifier: (checkpoint) => checkpoint.identifier,
      Time: (checkpoint) => formatTime(checkpoint.completion_epoch_millis),
      ms: (checkpoint) => checkpoint.duration_millis,
      Outcome: (checkpoint) => checkpoint.decline_reason || "completed",
    },
    (checkpoint) => checkpoint.outcome === "DECLINED",
  );
  renderTable(
    "workers",
    status.workers,
    {
      Node: (worker) => worker.name,
      Tasks: (worker) => worker.task_count,
      Acknowledged: (worker) => worker.acknowledged_epoch,
      Published: (worker) => worker.published_epoch,
      "Waits for": (worker) => (worker.is_alive ? worker.wait_reason : "unreachable"),
    },
    (worker) => !worker.is_alive,
  );
  renderTable(
    "replicas",
    status.storage_nodes,
    {
      Node: (node) => node.name,
      Zone: (node) => node.zone,
      Shards: (node) => node.shard_count,
      Lagging: (node) => node.lagging_shard_count,
      "Repaired bytes": (node) => formatNumber(node.repaired_bytes),
      Health: (node) => (node.is_alive ? node.disk_failure || "alive" : "unreachable"),
    },
    (node) => !node.is_alive || node.lagging_shard_count > 0 || node.disk_failure !== "",
  );
}

async function refreshPage() {
  const response = await fetch(`/dashboard/data${location.search}`, {
    headers: { Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem(TOKEN_KEY) ?? "")}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  getElement("login").hidden = response.status !== 401;
  const data = await response.json();
  if (!response.ok) {
    throw new Error(response.status === 401 ? "the monitor token is missing or wrong" : data.error);
  }
  renderHeader(data);
  renderTables(data);
  getElement("graph").replaceChildren(createGraph(data.graph));
  getElement("charts").replaceChildren(...createCharts(data.samples));
  getElement("content").hidden = false;
}

async function refreshPeriodically() {
  try {
    await refreshPage();
    getElement("content").classList.remove("stale");
  } catch (error) {
    showDiagnosis(`No data: ${error.message}`);
    getElement("content").classList.add("stale");
  }
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MILLIS);
}

// A fragment is never sent to a server. It also leaves the address bar at once.
const linkToken = new URLSearchParams(location.hash.slice(1)).get("token");
if (linkToken !== null) {
  sessionStorage.setItem(TOKEN_KEY, linkToken);
  history.replaceState(null, "", location.pathname + location.search);
}
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
});
refreshPeriodically();
