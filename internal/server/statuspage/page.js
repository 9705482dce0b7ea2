// Once a second, ask the leader and draw everything again. Names come from nodes, so they are only ever
// inserted as text.

const WINDOW = 60; // Readings of the waits that are kept: a minute's.
const MATCHES = 12;
const HELD = 60; // Of one node's shards.
const ROWS = 8; // In each list of the fleet's troubles, so that all of them fit on a screen.
const PHASES = ["CATCHING_UP", "JOINT", "HANDING_OVER", "LEAVING"];

const $ = (selector) => document.querySelector(selector);
const words = (constant) => constant.toLowerCase().replaceAll("_", " ");
const number = (n = 0) => Math.round(n).toLocaleString("en");
const megabytes = (bytes = 0) => number(bytes / 1e6);
const count = (n = 0, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;
const seconds = (text) => parseFloat(text ?? 0);
const clockTime = (time) => new Date(time).toLocaleString("en-GB",
  { ...Date.now() - new Date(time) > 12 * 3600e3 && { dateStyle: "medium" }, timeStyle: "medium" });

function duration(seconds) {
  const [size, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([size]) => seconds >= 2 * size) ?? [];
  if (unit) return `${number(seconds / size)} ${unit}`;
  return seconds >= 1 ? `${+seconds.toFixed(1)} s` : `${+(seconds * 1000).toPrecision(3)} ms`;
}

// el("span.chip.good", "live") is <span class="chip good">live</span>.
function el(kind, ...children) {
  const [tag, ...classes] = kind.split(".");
  const element = Object.assign(document.createElement(tag), { className: classes.join(" ") });
  element.append(...children.flat().filter(Boolean));
  return element;
}

const heading = (title, note) => el("h2", title, el("small", note));
const table = (headings, rows) => el("table",
  el("tr", headings.map((text) => el("th", text))),
  rows.map((cells) => el("tr", cells.map((cell) => el("td", cell)))));

const addressOf = (name) => `#${new URLSearchParams({ find: name })}`;
const link = (name) => Object.assign(el("a", name), { href: addressOf(name), title: name });

// stretch returns a piece of a bar. However small its share, it shows unless that is nothing.
function stretch(kind, side, share) {
  const piece = el(kind);
  piece.style[side] = share > 0 ? `max(2px, ${100 * share}%)` : 0;
  return piece;
}

// What has not changed is left alone, so that it can be selected and copied.
function show(selector, ...children) {
  children = children.filter(Boolean);
  const old = $(selector).childNodes;
  if (old.length && old.length === children.length && children.every((child, i) => child.isEqualNode?.(old[i]))) return;
  $(selector).replaceChildren(...children);
  $(selector).hidden = children.length === 0;
}

async function ask(path, request) {
  const options = request ? { method: "POST", body: JSON.stringify(request) } : {};
  const response = await fetch(path, { ...options, redirect: "manual", signal: AbortSignal.timeout(3000) });
  if (!response.ok) throw new Error("No leader answers");
  return request ? response.json() : response.text();
}

function drawFigures(status, fleet) {
  const figure = (value, caption, tone = "") => el("div.figure", el(`b.${tone}`, value), el("small", caption));
  show("#figures",
    figure(status.leader, `leads in term ${status.term}`),
    figure(number(status.tolerates), `more ${status.tolerates === 1 ? "server" : "servers"} may fail`, status.tolerates ? "good" : "bad"),
    figure(number(status.nodes), "nodes"),
    figure(number(status.leases), "leases"),
    figure(number(fleet.silent_nodes), "silent nodes", fleet.silent_nodes ? "warn" : "good"),
    figure(number(status.unled), "unled shards", status.unled ? "bad" : "good"));
}

const candidateChip = (c) => el(`span.chip.${{ READY: "good", SILENT: "bad", LATE: "bad" }[c.state] ?? "warn"}`, link(c.node), " ", words(c.state));

const more = (shown, all, command) => all > shown && el("p.more", el("small", `and ${number(all - shown)} more: `, el("code", command)));

function drawUnled(status, { unled = [] }) {
  const shown = unled.slice(0, 5); // Each takes two lines.
  if (!shown.length) return show("#unled");
  show("#unled", heading("Unled shards"),
    table(["Shard", "For", "Why"], shown.map((l) => [link(l.shard), l.vacant_for && duration(seconds(l.vacant_for)),
      [el("div", l.trouble), l.candidates?.slice(0, 5).map(candidateChip)].flat()])),
    more(shown.length, status.unled, "tenure lease list --unled"));
}

function drawSilent({ silent = [], silent_nodes }) {
  const shown = silent.slice(0, ROWS);
  if (!shown.length) return show("#silent");
  const state = (s) => s.ended ? el("span.chip", "ended") : el("span.chip.bad", s.late ? "late" : "silent");
  show("#silent", heading("Silent nodes", "those that still hold leases come first"),
    table(["Node", "State", "Zone", "Last heard", "Leases"], shown.map((s) => [link(s.node.name), state(s), s.node.zone,
      `${duration(seconds(s.silence))} ago`, el(s.node.leases ? "b.bad" : "span", number(s.node.leases))])),
    more(shown.length, silent_nodes, "tenure node list --silent"));
}

const CAUSES = { EXPIRED: "stopped renewing", ENDED: "process ended", RESTARTED: "restarted", REVOKED: "revoked" };

function drawFailovers(status, { failovers = [], in_office_since }) {
  const since = `since ${status.leader} took office at ${clockTime(in_office_since)}`;
  const shown = failovers.slice(0, ROWS);
  if (!shown.length) return show("#failovers", heading("Failovers", `none ${since}`));
  const longest = Math.max(...shown.flatMap((f) => [seconds(f.took), seconds(f.vacant_after)]));
  const row = (f) => {
    const waiting = f.shards - (f.led_again ?? 0), vacant = seconds(f.vacant_after);
    return [clockTime(f.time), [link(f.node), f.nodes > 1 && ` and ${count(f.nodes - 1, "other")}`], CAUSES[f.cause],
      [number(f.shards), " ", waiting && el("span.chip.bad", `${number(waiting)} not led again`)],
      el("b", f.led_again ? duration(seconds(f.took)) : "–"),
      el("div.track", stretch("i.faint", "width", vacant / longest), stretch("i.accent", "width", (seconds(f.took) - vacant) / longest))];
  };
  show("#failovers", heading("Failovers", `${since}, each timed from the last renewal to the last grant`),
    table(["At", "Holder", "Cause", "Shards", "Took", [el("i.key.faint"), "until the first was vacant", el("i.key.accent"), "the rest"]], shown.map(row)),
    more(shown.length, failovers.length, "tenure lease failovers"));
}

function drawSpread({ spread }) {
  if (!spread) return show("#spread", heading("Leases on each node", "no node is live"));
  const { nodes, width, fewest, most } = spread;
  const total = nodes.reduce((a, b) => a + b), step = Math.ceil(nodes.length / 10);
  const bar = (n, i) => Object.assign(
    el("div", el("div.bar.accent", stretch("i", "height", n / Math.max(...nodes))), el("small", i % step === 0 && number(i * width))),
    { title: `${count(n, "node")} with ${width > 1 ? `${i * width} to ${(i + 1) * width - 1}` : i} leases` });
  show("#spread", heading("Leases on each node", `of the ${number(total)} that are live and not drained`),
    el("div.bars.dense", nodes.map(bar)),
    el("p.more", el("small", `${+((spread.leases ?? 0) / total).toFixed(1)} on average · fewest ${number(fewest.leases)}, on `, link(fewest.name),
      ` · most ${number(most.leases)}, on `, link(most.name))));
}

function drawZones({ zones = [], other_zones }) {
  if (!zones.length) return show("#zones", heading("Leases in each zone", "no node has registered"));
  const all = [...zones, ...other_zones ? [{ ...other_zones, name: "(the rest)" }] : []].map((z) => ({ live: 0, leases: 0, ...z }));
  const total = all.reduce((sum, z) => sum + z.leases, 0) || 1, most = Math.max(...all.map((z) => z.leases));
  show("#zones", heading("Leases in each zone"),
    table(["Zone", "Live nodes", "Leases", "Share", ""], all.map((z) => [z.name ?? "(none)",
      el(z.live < z.nodes ? "span.warn" : "span", `${number(z.live)} of ${number(z.nodes)}`), number(z.leases),
      `${number(100 * z.leases / total)}%`, el("div.track", stretch("i.accent", "width", z.leases / most))])));
}

const byName = (servers) => servers.toSorted((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
const progressOf = (status, server) => status.progress.find((p) => p.id === server.id) ?? {};
const toneOf = (progress) => progress.ready ? "good" : progress.live ? "warn" : "bad";

function drawChange(status) {
  const change = status.change;
  if (!change) return show("#change");
  const now = PHASES.indexOf(change.phase);
  const side = (title, servers, decides) => {
    const ready = servers.filter((s) => progressOf(status, s).ready).length;
    return el("div",
      el("p", el("b", title), " ", el("small", `${ready} of ${servers.length} ready; a majority is ${(servers.length >> 1) + 1}; ${decides}`)),
      byName(servers).map((s) => el(`span.chip.${toneOf(progressOf(status, s))}`, s.name)));
  };
  show("#change",
    heading(`Change ${change.id}`, change.repair ? "a repair, begun by the leader" : `asked for by ${change.by}`),
    el("div.phases", PHASES.map((phase, i) => el(`span.${i < now ? "past" : i === now ? "now" : ""}`, words(phase)))),
    el("div.sides",
      side("Old voters", change.from, ["they decide alone", "both must agree", "both must agree", "keep them running"][now]),
      side("New voters", change.to, ["they do not decide yet", "both must agree", "both must agree", "they decide alone"][now])));
}

function stateOf(progress) {
  const { bytes, total_bytes, time_left, trouble } = progress.download ?? {};
  if (!total_bytes || trouble) return el(`span.${toneOf(progress)}`, progress.reason ?? "keeping up");
  return [
    Object.assign(el("progress"), { max: total_bytes, value: bytes ?? 0 }),
    `${megabytes(bytes)} of ${megabytes(total_bytes)} MB`, time_left && `, ${number(parseFloat(time_left))} s left`];
}

function drawServers(status) {
  show("#servers", table(["Server", "Role", "Address", "Zone", "Lag", "State"], byName(status.servers).map((s) => {
    const progress = progressOf(status, s);
    const role = s.name === status.leader && progress.live ? el("span.chip.accent", "leader") : el("span.chip", s.role);
    return [s.name, [role, el("small", s.joining && "joining", s.leaving && "leaving")], s.address, s.zone,
      duration(seconds(progress.lag)), stateOf(progress)];
  })));
}

let readings = [];

// Each reading has the running totals of the leader's renewals, by the bound on their wait.
function drawWaits(leader, metrics) {
  const lines = metrics.matchAll(/^tenure_wait_seconds_bucket\{class="renewals",le="(.+)"\} (.+)$/gm);
  const buckets = [...lines].map(([, bound, total]) => ({ bound: parseFloat(bound), total: +total }));
  const comparable = (r) => r.leader === leader && r.buckets.at(-1).total <= buckets.at(-1).total;
  readings = [...readings.filter(comparable).slice(-WINDOW), { leader, buckets, at: performance.now() }];

  const elapsed = (readings.at(-1).at - readings[0].at) / 1000;
  const within = buckets.map((b, i) => b.total - readings[0].buckets[i].total);
  const counts = within.map((n, i) => n - (within[i - 1] ?? 0));
  const label = (i) => i < buckets.length - 1 ? duration(buckets[i].bound) : "longer";
  const quantile = (q) => label(within.findIndex((n) => n >= q * within.at(-1)));
  const bar = (count, i) => {
    const fill = stretch("i", "height", count / Math.max(...counts));
    const tone = buckets[i].bound < 0.2 ? "accent" : buckets[i].bound < 1 ? "warn" : "bad";
    return Object.assign(el("div", el(`div.bar.${tone}`, fill), el("small", label(i))), { title: number(count) });
  };
  show("#waits",
    heading("Renewal waits", within.at(-1)
      ? `${number(within.at(-1) / elapsed)} calls a second at the leader over ${number(elapsed)} s · ` +
        `half within ${quantile(0.5)} · 99% within ${quantile(0.99)} · all within ${quantile(1)}`
      : "none yet"),
    el("div.bars", counts.map(bar)));
}

function warningsOf({ warnings = [], quota = {} }) {
  const full = quota.disks_full || +quota.used?.bytes >= +quota.bytes;
  return full ? ["puts are refused for want of room, and `tenure cluster status` says what to do", ...warnings] : warnings;
}

function drawFleet(status, fleet) {
  drawUnled(status, fleet);
  drawSilent(fleet);
  drawFailovers(status, fleet);
  drawSpread(fleet);
  drawZones(fleet);
}

let pressed = false; // A link that is drawn again between a press and its release is not followed.

async function refresh() {
  let self;
  try {
    self = await ask("v1/cluster/describe", {});
    const [status, fleet, metrics] = await Promise.all([ask("leader/v1/cluster/status", {}), ask("leader/v1/cluster/overview", {}), ask("leader/metrics")]);
    show("#identity", `cluster ${status.cluster_id} · configuration ${status.config} · seen through ${self.server.name}`);
    show("#warnings", ...warningsOf(status).map((warning) => el("span", `Warning: ${warning}.`)));
    drawFigures(status, fleet);
    drawChange(status);
    if (!pressed) drawFleet(status, fleet);
    drawServers(status);
    drawWaits(status.leader, metrics);
    show("#trouble");
  } catch {
    const known = self?.configuration?.servers.map((s) => `${s.name} at ${s.address}`).join(", ");
    show("#trouble", !self ? "This server does not answer."
      : `No leader answers. This is ${self.server.name}, and its stage is “${words(self.stage)}”. ` +
        (known ? `It last heard of ${known}. \`tenure cluster status\` says whether the majority is lost, and what to do.` : "It waits to be named in `tenure cluster init` or in a reshape."));
  }
  $("main").classList.toggle("stale", !$("#trouble").hidden);
  setTimeout(refresh, 1000);
}

// A filtered list may have empty pages before its end.
async function leasesOf(node) {
  let leases = [], after = "";
  do {
    const page = await ask("leader/v1/lease/list", { node: node.name, after, limit: HELD });
    leases.push(...page.leases ?? []);
    after = page.next;
  } while (after && leases.length < Math.min(HELD, node.leases));
  return leases.slice(0, HELD);
}

// A search for a whole name also shows that shard's candidates, or that node's shards.
async function find(prefix) {
  const request = { prefix, limit: MATCHES };
  const [{ leases = [], next: moreLeases }, { nodes = [], next: moreNodes }] =
    await Promise.all([ask("leader/v1/lease/list", request), ask("leader/v1/node/list", request)]);
  const shard = leases[0]?.shard === prefix && await ask("leader/v1/lease/get", { shard: prefix, explain: true });
  const held = nodes[0]?.name === prefix && nodes[0].leases ? await leasesOf(nodes[0]) : [];
  const note = moreLeases || moreNodes ? `the first ${MATCHES}` : leases.length + nodes.length ? "" : "no node, and no shard with a holder or a candidate";
  return [heading(`Names that begin with “${prefix}”`, note),
    leases.length && table(["Shard", "Holder", "Address", "Token", "TTL", "Moving to"],
      leases.map((l) => [link(l.shard), l.holder ? link(l.holder) : el("span.chip.bad", "vacant"), l.address, l.token, l.ttl, l.successor])),
    shard.trouble && el("p.detail.bad", `${prefix}: ${shard.trouble}`),
    shard.candidates && el("p.detail", el("small", `Candidates for ${prefix}`), shard.candidates.map(candidateChip)),
    nodes.length && table(["Node", "State", "Address", "Zone", "Leases", "Candidacies"],
      nodes.map((n) => [link(n.name), [n.live ? el("span.chip.good", "live") : el("span.chip.bad", "silent"), n.drained && el("span.chip.warn", "drained")],
        n.address, n.zone, number(n.leases), number(n.candidacies)])),
    held.length && el("p.detail", el("small", `${prefix} holds${held.length < nodes[0].leases ? ", among others" : ""}`), held.map((l) => el("span.chip", link(l.shard))))];
}

async function search() {
  const prefix = $("#search").value.trim();
  const found = prefix ? await find(prefix).catch(() => [heading("The search failed", "no leader answers")]) : [];
  if (prefix === $("#search").value.trim()) show("#found", ...found);
}

// The address keeps the search, so that it can be sent to somebody.
function followAddress() {
  $("#search").value = new URLSearchParams(location.hash.slice(1)).get("find") ?? "";
  scrollTo(0, 0);
  search();
}

let typing;
$("#search").addEventListener("input", () => {
  clearTimeout(typing);
  typing = setTimeout(search, 150);
  history.replaceState(null, "", addressOf($("#search").value));
});
addEventListener("hashchange", followAddress);
addEventListener("pointerdown", () => { pressed = true; });
for (const event of ["pointerup", "pointercancel"]) addEventListener(event, () => { pressed = false; });
followAddress();
refresh();
