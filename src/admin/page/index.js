"use strict";

// Names and paths come from clients, so they only ever become text nodes.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const HISTORY_SECONDS = 600;
const WINDOW_STEP_SECONDS = 40;
const MAX_MISSING_CLIENT_ROWS = 20;

const samples = [];

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Leaves an unchanged element alone, so that a selection in it survives. */
function setChildren(id, children) {
  const element = document.getElementById(id);
  const updated = element.cloneNode(false);
  updated.append(...children);
  if (!updated.isEqualNode(element)) element.replaceChildren(...updated.childNodes);
}

function formatCount(count) {
  return Math.round(count).toLocaleString("en-US");
}

function formatSeconds(seconds) {
  if (seconds === null) return "–";
  if (seconds < 1) return `${(seconds * 1000).toFixed(1)} ms`;
  if (seconds < 600) return `${seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

async function callCommand(name) {
  const response = await fetch(`api/${name}`, {
    method: "POST",
    headers: {"Content-Type": "application/json"},
    body: "{}",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const reply = await response.json();
  if (reply.error) throw new Error(reply.error);
  return reply.result;
}

/** Each column is [heading, member, formatter]; a column with a formatter is numeric. */
function renderTable(id, columns, rows, emptyText) {
  if (rows.length === 0) {
    setChildren(id, [createElement("tr", "", createElement("td", "empty", emptyText))]);
    return;
  }
  const createRow = (tag, getText) => createElement("tr", "", ...columns.map(
      (column) => createElement(tag, column[2] ? "number" : "", getText(column))));
  setChildren(id, [
    createRow("th", ([heading]) => heading),
    ...rows.map((row) => createRow("td", ([, member, format = String]) => format(row[member]))),
  ]);
}

/** Each series is [label, member of a sample]. */
function renderChart(id, seriesList) {
  const [width, height, left, top, bottom] = [600, 180, 56, 8, 160];
  const largest = Math.max(
      1, ...seriesList.flatMap(([, member]) => samples.map((sample) => sample[member])));
  const magnitude = 10 ** Math.floor(Math.log10(largest));
  const axisMaximum = [2, 4, 6, 8, 10].find((step) => step * magnitude >= largest) * magnitude;
  const latest = samples.at(-1);
  const windowSeconds = WINDOW_STEP_SECONDS *
      Math.max(1, Math.ceil((latest.time - samples[0].time) / WINDOW_STEP_SECONDS));
  const getX = (age) => width - 4 - age / windowSeconds * (width - 4 - left);
  const getY = (value) => bottom - value / axisMaximum * (bottom - top);

  const svg = createSvgElement("svg", {
    viewBox: `0 0 ${width} ${height}`,
    role: "img",
    "aria-label": seriesList.map(([label]) => label).join(", "),
  });
  for (const value of [0, axisMaximum / 2, axisMaximum]) {
    const y = getY(value);
    svg.append(
        createSvgElement("line", {x1: left, x2: width, y1: y, y2: y}),
        createSvgElement("text", {x: left - 6, y: y + 4, "text-anchor": "end"}, formatCount(value)));
  }
  for (let age = 0; age <= windowSeconds; age += windowSeconds / 4) {
    svg.append(createSvgElement(
        "text", {x: getX(age), y: height - 4, "text-anchor": age ? "middle" : "end"},
        age ? `−${age} s` : "now"));
  }
  const legends = seriesList.map(([label, member], index) => {
    const points = samples.map(
        (sample) => `${getX(latest.time - sample.time)},${getY(sample[member])}`);
    svg.append(createSvgElement("polyline", {class: `series-${index}`, points: points.join(" ")}));
    return createElement(
        "span", `legend series-${index}`, `━ ${label}: ${formatCount(latest[member])}`);
  });
  setChildren(id, [...legends, svg]);
}

function recordSample({uptime_seconds: time, current, totals}) {
  const last = samples.at(-1);
  const hasRestarted = last && (time <= last.time || totals.compounds < last.totals.compounds);
  if (hasRestarted) samples.length = 0;
  const previous = samples.at(-1);
  const getRate = (name) =>
      previous ? (totals[name] - previous.totals[name]) / (time - previous.time) : 0;
  samples.push({
    time,
    totals,
    delegations: current.delegations,
    activeRecalls: current.active_recalls,
    handoffRate: getRate("recalls_completed"),
    lockRate: getRate("lock_requests"),
    denialRate: getRate("locks_denied"),
  });
  while (samples[0].time < time - HISTORY_SECONDS) samples.shift();
}

function renderState(state, alerts) {
  const element = document.getElementById("state");
  element.textContent = element.className = state;
  document.querySelector("main").classList.toggle(
      "stale", state === "unreachable" || state === "standby");
  setChildren("alerts", alerts.map((text) => createElement("li", "", text)));
}

function renderActivity(status, contention, grace) {
  const tiles = [
    ["Clients", status.current.clients],
    ["Delegations", status.current.delegations],
    ["Recalls in progress", status.current.active_recalls],
    ["Files handed over", status.totals.recalls_completed],
    ["Locks at the server", status.current.locks],
    ["Waiting requests", status.current.waiting_requests],
    ["Revocations", status.totals.revocations],
  ];
  setChildren("tiles", tiles.map(([label, count]) => createElement(
      "div", "", createElement("dt", "", label), createElement("dd", "", formatCount(count)))));

  recordSample(status);
  renderChart("handoff-chart", [
    ["delegations", "delegations"],
    ["recalls in progress", "activeRecalls"],
    ["handed over per second", "handoffRate"],
  ]);
  renderChart("lock-chart", [["per second", "lockRate"], ["denied per second", "denialRate"]]);

  const clientColumns = [["Host", "host"], ["Client", "client_owner"]];
  document.getElementById("grace-section").hidden = !grace;
  renderTable("missing-clients", clientColumns,
      grace?.missing_clients.slice(0, MAX_MISSING_CLIENT_ROWS) ?? [], "None.");
  renderTable("slowest-holders", [
    ...clientColumns,
    ["Client ID", "client_id"],
    ["Open recalls", "open_recalls", formatCount],
    ["Oldest recall", "oldest_recall_seconds", formatSeconds],
    ["Slowest return", "slowest_return_seconds", formatSeconds],
    ["Silent for", "silent_seconds", formatSeconds],
  ], contention.slowest_holders, "No client has had a delegation recalled.");
  renderTable("hottest-files", [
    ["File", "path"],
    ["Waiters", "waiters", formatCount],
    ["Conflicts", "conflicts", formatCount],
    ["Lock requests", "lock_requests", formatCount],
  ], contention.hottest_files, "No file is being locked at the server.");
  renderTable("waits", [
    ["Wait", "kind"],
    ["Count", "count", formatCount],
    ["Mean", "mean_seconds", formatSeconds],
    ["p50 at most", "p50_at_most_seconds", formatSeconds],
    ["p99 at most", "p99_at_most_seconds", formatSeconds],
  ], status.waits, "");
}

async function refreshPage() {
  try {
    const status = await callCommand("status");
    const alerts = [...status.problems];
    if (status.state !== "standby") {
      const grace = status.state === "grace" ? await callCommand("grace") : null;
      renderActivity(status, await callCommand("contention"), grace);
      if (status.current.overdue_recalls > 0) {
        alerts.push(`Recalls unanswered for more than one lease: ${
            formatCount(status.current.overdue_recalls)}.`);
      }
      if (grace) {
        alerts.push(`Grace period: ${formatCount(grace.waiting_files)} files wait for ${
            formatCount(grace.missing_clients.length)} of ${formatCount(grace.recorded_clients)
            } clients, for at most ${formatSeconds(grace.remaining_seconds)}.`);
      }
    }
    setChildren("server", [
      `${location.host} · version ${status.version} · up ${formatSeconds(status.uptime_seconds)}`,
    ]);
    renderState(status.state, alerts);
  } catch (error) {
    renderState("unreachable", [`The figures are out of date: ${error.message}`]);
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

refreshPage();
