"use strict";

// Names and paths come from clients, so they only ever become text nodes.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const MAX_ROW_COUNT = 10;
const MAX_WAIT_ROW_COUNT = 25;
/** Seconds between the clock times of a chart. */
const TICK_INTERVALS = [15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 14400, 21600, 43200];
const CAUSE_TEXTS = {lock: "a lock", recall: "a recall", grace: "the grace period"};

const searchInput = document.getElementById("search");
const windowSelect = document.getElementById("window");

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

/** An element that holds selected text is left alone, and says so. */
function setChildren(id, children) {
  const element = document.getElementById(id);
  const updated = element.cloneNode(false);
  updated.append(...children);
  const isChanged = !updated.isEqualNode(element);
  const selection = getSelection();
  const isSelected = !selection.isCollapsed && selection.containsNode(element, true);
  element.classList.toggle("frozen", isChanged && isSelected);
  if (isChanged && !isSelected) element.replaceChildren(...updated.childNodes);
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

function formatRate(rate) {
  return rate.toLocaleString("en-US", {maximumFractionDigits: rate < 10 ? 2 : 0});
}

function formatClockTime(milliseconds, hasSeconds = true) {
  return new Date(milliseconds).toLocaleTimeString("en-GB").slice(0, hasSeconds ? 8 : 5);
}

/** An offset that a Number would round stays text. */
function keepExactInteger(key, value, context) {
  return typeof value === "number" && value > Number.MAX_SAFE_INTEGER ?
      context?.source ?? `about ${value}` : value;
}

async function callCommand(name, commandArguments = {}) {
  const response = await fetch(`api/${name}`, {
    method: "POST",
    headers: {"Content-Type": "application/json"},
    body: JSON.stringify(commandArguments),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const reply = JSON.parse(await response.text(), keepExactInteger);
  if (reply.error) throw new Error(reply.error);
  return reply.result;
}

function createTextColumn(heading, member) {
  return {heading, getContent: (row) => row[member] ?? "–"};
}

function createNumberColumn(heading, member, format = formatCount) {
  return {heading, className: "number", getContent: (row) => format(row[member])};
}

/** `rows` are the first of `totalCount`; `moreText` says where the others are. */
function renderTable(id, columns, rows, {emptyText, totalCount = rows.length, moreText} = {}) {
  if (rows.length === 0) {
    setChildren(id, [createElement("p", "muted", emptyText)]);
    return;
  }
  const createCell = (row, {heading, className, getContent}) => {
    const cell = createElement("td", className, getContent(row));
    cell.dataset.label = heading;
    return cell;
  };
  const table = createElement(
      "table", "",
      createElement("tr", "", ...columns.map(
          ({heading, className}) => createElement("th", className, heading))),
      ...rows.map((row) => createElement(
          "tr", "", ...columns.map((column) => createCell(row, column)))));
  const note = `Showing ${rows.length} of ${formatCount(totalCount)}. ${moreText}`;
  setChildren(id, totalCount > rows.length ? [table, createElement("p", "muted", note)] : [table]);
}

/** For the server's own messages, in which backticks enclose commands. */
function createMessage(tag, className, text) {
  return createElement(tag, className, ...text.split("`").map(
      (part, index) => index % 2 === 1 ? createElement("code", "", part) : part));
}

/** Two lines, of which the second is less important. */
function createLines(first, second) {
  return createElement(
      "div", "", createElement("div", "", first), createElement("div", "muted", second));
}

function describeParty(wait, role) {
  const [host, user, program, pid, address] =
      ["host", "user", "program", "pid", "address"].map((name) => wait[`${role}_${name}`]);
  if (!host && !address) return "–";
  return createLines(
      [program, pid && `pid ${pid}`, `on ${host || address}`].filter(Boolean).join(" "),
      user ? `user ${user}` : "");
}

function describeTarget({path, offset, length, waits_for: cause}) {
  const bytes = length === null ? `from byte ${offset}` : `${length} bytes at ${offset}`;
  const range = offset === 0 && length === null ? "whole file" : bytes;
  return createLines(path, `${range}; waits for ${CAUSE_TEXTS[cause]}`);
}

function renderCurrentWaits({waits, total, matching}) {
  renderTable("current-waits", [
    createNumberColumn("Waiting", "wait_seconds", formatSeconds),
    {heading: "File", getContent: describeTarget},
    {heading: "Waiter", getContent: (wait) => describeParty(wait, "waiter")},
    {heading: "Holder", getContent: (wait) => describeParty(wait, "holder")},
    {
      heading: "What to do",
      getContent: (wait) => createLines(
          createElement("code", "", wait.command), createMessage("span", "", wait.advice)),
    },
  ], waits, {
    emptyText: total === 0 ? "Nobody waits." : `None of ${formatCount(total)} waits matches.`,
    totalCount: matching,
    moreText: "Search to find the others.",
  });
}

/** Each series is [label, function of an interval]. Times are in milliseconds. */
function renderChart(id, {intervals, startTime, endTime}, format, minimum, seriesList) {
  const width = Math.max(240, document.getElementById(id).clientWidth);
  const [height, left, right, top, bottom] = [130, 60, width - 4, 8, 110];
  const maxima = seriesList.map(([, getValue]) => Math.max(0, ...intervals.map(getValue)));
  const largest = Math.max(minimum, ...maxima);
  const magnitude = 10 ** Math.floor(Math.log10(largest));
  const axisMaximum = [2, 4, 6, 8, 10].find((step) => step * magnitude >= largest) * magnitude;
  const getX = (time) =>
      left + Math.max(0, time - startTime) / (endTime - startTime) * (right - left);
  const getY = (value) => bottom - value / axisMaximum * (bottom - top);

  const svg = createSvgElement("svg", {
    viewBox: `0 0 ${width} ${height}`,
    role: "img",
    "aria-label": seriesList.map(([label]) => label).join(", "),
  });
  for (const value of [0, axisMaximum / 2, axisMaximum]) {
    const y = getY(value);
    svg.append(
        createSvgElement("line", {x1: left, x2: right, y1: y, y2: y}),
        createSvgElement("text", {x: left - 6, y: y + 4, "text-anchor": "end"}, format(value)));
  }
  const tickInterval = 1000 * (TICK_INTERVALS.find(
      (seconds) => getX(startTime + 1000 * seconds) - left >= 64) ?? TICK_INTERVALS.at(-1));
  for (let time = Math.ceil(startTime / tickInterval) * tickInterval; getX(time) < width - 24;
       time += tickInterval) {
    const x = getX(time);
    svg.append(
        createSvgElement("line", {x1: x, x2: x, y1: top, y2: bottom + 3}),
        createSvgElement("text", {x, y: height - 4, "text-anchor": "middle"},
            formatClockTime(time, tickInterval < 60000)));
  }
  const legends = seriesList.map(([label, getValue], index) => {
    const points = intervals.map((row) => `${getX(Date.parse(row.time))},${getY(getValue(row))}`);
    svg.append(createSvgElement("polyline", {class: `series-${index}`, points: points.join(" ")}));
    return createElement(
        "span", `legend series-${index}`, `━ ${label}: maximum ${format(maxima[index])}`);
  });
  setChildren(id, [...legends, svg]);
}

/** The intervals around the busiest one that have at least a tenth of its handoffs. */
function findPeak(intervals) {
  const counts = intervals.map((row) => row.handoff_waits);
  const maxCount = Math.max(...counts);
  let first = counts.lastIndexOf(maxCount);
  let last = first;
  while (counts[first - 1] >= maxCount / 10) --first;
  while (counts[last + 1] >= maxCount / 10) ++last;
  return intervals.slice(first, last + 1);
}

function summarizeHandoffs({intervals, endTime}, intervalSeconds) {
  if (intervals.every((row) => row.handoff_waits === 0)) return "No handoff wait ended in this time.";
  const countWaits = (rows) => formatCount(rows.reduce((sum, row) => sum + row.handoff_waits, 0));
  const longest = Math.max(...intervals.map((row) => row.max_handoff_wait_seconds));
  const peak = findPeak(intervals);
  const peakEndTime = Math.min(Date.parse(peak.at(-1).time) + 1000 * intervalSeconds, endTime);
  return `Handoff waits: ${countWaits(intervals)}, with a peak of ${countWaits(peak)} from ${
      formatClockTime(Date.parse(peak[0].time))} to ${formatClockTime(peakEndTime)}. The longest took ${
      formatSeconds(longest)}.`;
}

function renderTimeline({intervals, interval_seconds: intervalSeconds, end_time: end}, windowSeconds) {
  const endTime = Date.parse(end);  // The server's clock, which the browser's may not match.
  const timeline = {intervals, startTime: endTime - 1000 * windowSeconds, endTime};
  const getRate = (member) => (row) => row[member] / intervalSeconds;
  setChildren("timeline-summary", [summarizeHandoffs(timeline, intervalSeconds)]);
  renderChart("wait-chart", timeline, formatSeconds, 0.001, [
    ["handoff", (row) => row.max_handoff_wait_seconds],
    ["lock", (row) => row.max_lock_wait_seconds],
    ["range", (row) => row.max_range_wait_seconds],
    ["not ended", (row) => row.max_unfinished_wait_seconds],
  ]);
  renderChart("handoff-chart", timeline, formatRate, 1, [
    ["handoff", getRate("handoff_waits")],
    ["lock", getRate("lock_waits")],
    ["range", getRate("range_waits")],
  ]);
  renderChart("delegation-chart", timeline, formatCount, 1, [["held", (row) => row.delegations]]);
  renderChart("lock-chart", timeline, formatRate, 1, [["requests", getRate("lock_requests")]]);
}

function renderFigures({current, totals, waits}) {
  const tiles = [
    ["Clients", current.clients],
    ["Delegations", current.delegations],
    ["Range delegations", current.range_delegations],
    ["Recalls in progress", current.active_recalls],
    ["Recalls answered", totals.recalls_completed - totals.recalls_revoked],
    ["Locks at the server", current.locks],
    ["Clients revoked", totals.revocations],
  ];
  setChildren("tiles", tiles.map(([label, count]) => createElement(
      "div", "", createElement("dt", "", label), createElement("dd", "", formatCount(count)))));
  renderTable("waits", [
    createTextColumn("Wait", "kind"),
    createNumberColumn("Count", "count"),
    createNumberColumn("Mean", "mean_seconds", formatSeconds),
    createNumberColumn("p50 at most", "p50_at_most_seconds", formatSeconds),
    createNumberColumn("p99 at most", "p99_at_most_seconds", formatSeconds),
    createNumberColumn("Maximum", "max_seconds", formatSeconds),
  ], waits);
}

function renderNames(status, contention, grace) {
  const clientColumns =
      [createTextColumn("Host", "host"), createTextColumn("Client", "client_owner")];
  const missingClients = grace?.missing_clients ?? [];
  document.getElementById("grace-section").hidden = !grace;
  renderTable("missing-clients", clientColumns, missingClients.slice(0, MAX_ROW_COUNT), {
    emptyText: "None.",
    totalCount: missingClients.length,
    moreText: "rangefs admin grace lists all.",
  });
  const moreText = "rangefs admin contention --limit N lists more.";
  renderTable("slowest-holders", [
    ...clientColumns,
    createTextColumn("Client ID", "client_id"),
    createNumberColumn("Open recalls", "open_recalls"),
    createNumberColumn("Oldest recall", "oldest_recall_seconds", formatSeconds),
    createNumberColumn("Slowest return", "slowest_return_seconds", formatSeconds),
    createNumberColumn("Silent for", "silent_seconds", formatSeconds),
  ], contention.slowest_holders, {
    emptyText: status.totals.recalls > 0 ? "The clients that had recalls have disconnected." :
                                           "No delegation has been recalled.",
    totalCount: contention.recalled_clients,
    moreText,
  });
  renderTable("hottest-files", [
    createTextColumn("File", "path"),
    createNumberColumn("Waiters", "waiters"),
    createNumberColumn("Conflicts", "conflicts"),
    createNumberColumn("Lock requests", "lock_requests"),
  ], contention.hottest_files, {
    emptyText: "No file is being locked at the server.",
    totalCount: contention.active_files,
    moreText,
  });
}

function renderGroup(group) {
  document.getElementById("group-section").hidden = !group;
  if (!group) return;
  renderTable("group", [
    createTextColumn("Primary", "primary"),
    createTextColumn("This member", "node"),
    createNumberColumn("Epoch", "epoch"),
  ], [group]);
}

/** The color depends only on the server's health. */
function renderHealth({state, problems, warnings = []}) {
  const element = document.getElementById("state");
  const hasProblem = problems.length > 0;
  element.className = hasProblem ? "bad" : warnings.length > 0 ? "warning" : "good";
  element.textContent = state === "unreachable" || element.className === "good" ?
      state : `${state}, with a ${hasProblem ? "problem" : "warning"}`;
  document.querySelector("main").classList.toggle("stale", state === "unreachable");
  setChildren("alerts", [
    ...problems.map((text) => createMessage("li", "bad", text)),
    ...warnings.map((text) => createMessage("li", "warning", text)),
  ]);
}

function getNotice({state, shows_names: showsNames}) {
  if (state === "standby") return "This server answers no clients. Waits are on the primary's page.";
  return showsNames ? "" : "File and client names are hidden. To see them, add your user to " +
                           "monitor_users in the server's settings, and reload them.";
}

async function renderPage() {
  const status = await callCommand("status");
  const isActive = status.state !== "standby";
  renderHealth(status);
  setChildren("server", [
    `${location.host} · version ${status.version} · up ${formatSeconds(status.uptime_seconds)}`,
  ]);
  setChildren("notice", [getNotice(status)]);
  document.getElementById("notice").hidden = !getNotice(status);
  document.getElementById("activity").hidden = !isActive;
  document.body.classList.toggle("hides-names", !status.shows_names);
  renderGroup(isActive ? null : await callCommand("group").catch(() => null));
  if (!isActive) return;

  renderFigures(status);
  const windowSeconds = Number(windowSelect.value);
  renderTimeline(await callCommand("timeline", {window_seconds: windowSeconds}), windowSeconds);
  if (!status.shows_names) return;
  renderCurrentWaits(
      await callCommand("waits", {search: searchInput.value, limit: MAX_WAIT_ROW_COUNT}));
  renderNames(status, await callCommand("contention", {limit: MAX_ROW_COUNT}),
      status.state === "grace" ? await callCommand("grace") : null);
}

/** Resolves after the poll interval, or as soon as a control changes. */
function waitForNextPoll() {
  return new Promise((resolve) => {
    setTimeout(resolve, POLL_INTERVAL_MS);
    searchInput.oninput = windowSelect.oninput = resolve;
  });
}

async function pollServer() {
  for (;;) {
    try {
      await renderPage();
    } catch (error) {
      renderHealth({state: "unreachable", problems: [`The figures are out of date: ${error.message}`]});
    }
    await waitForNextPoll();
  }
}

pollServer();
