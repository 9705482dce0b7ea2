// Once a second, ask the leader and draw everything again. Names come from nodes, so they are only ever
// inserted as text.

const WINDOW = 60; // Readings of the waits that are kept: a minute's.
const MATCHES = 12;
const FAILOVERS = 8;
const PHASES = ["CATCHING_UP", "JOINT", "HANDING_OVER", "LEAVING"];

const $ = (selector) => document.querySelector(selector);
const words = (constant) => constant.toLowerCase().replaceAll("_", " ");
const number = (n = 0) => Math.round(n).toLocaleString("en");
const megabytes = (bytes = 0) => number(bytes / 1e6);
const duration = (seconds) => seconds >= 7200 ? `${number(seconds / 3600)} h` : seconds >= 120 ? `${number(seconds / 60)} min`
  : seconds >= 1 ? `${+seconds.toFixed(1)} s` : `${+(seconds * 1000).toPrecision(3)} ms`;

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

function show(selector, ...children) {
  children = children.filter(Boolean);
  $(selector).replaceChildren(...children);
  $(selector).hidden = children.length === 0;
}

async function ask(path, request) {
  const options = request ? { method: "POST", body: JSON.stringify(request) } : {};
  const response = await fetch(path, { ...options, redirect: "manual", signal: AbortSignal.timeout(3000) });
  if (!response.ok) throw new Error("No leader answers");
  return request ? response.json() : response.text();
}

function drawFigures(status) {
  const figure = (value, caption, tone = "") => el("div.figure", el(`b.${tone}`, value), el("small", caption));
  show("#figures",
    figure(status.leader, `leads in term ${status.term}`),
    figure(number(status.tolerates), `more ${status.tolerates === 1 ? "server" : "servers"} may fail`, status.tolerates ? "good" : "bad"),
    figure(number(status.nodes), status.fleet?.silent ? ["nodes, ", el("span.bad", `${number(status.fleet.silent)} silent`)] : "nodes"),
    figure(number(status.leases), "leases"),
    figure(number(status.unled), "unled shards", status.unled ? "bad" : "good"));
}

function drawLoss({ lost_history: lost }) {
  if (!lost) return show("#lost");
  show("#lost",
    el("h2.bad", "History is lost", el("small", `${number(lost.barred)} ${lost.barred === 1 ? "node is" : "nodes are"} barred from leases and writes`)),
    el("p", "The cluster lacks what it once told these nodes. Bring back the servers that have it, or run `tenure cluster accept-loss`."),
    table(["Node", "Told of revision", "Said so at revision"], lost.nodes.map((n) => [n.name, n.seen_revision, n.noticed_at])));
}

function drawWarnings({ warnings, disks_full: full }) {
  if (!warnings) return show("#warnings");
  show("#warnings", full ? el("h2.bad", "Puts are refused") : el("h2.warn", "Warnings"), ...warnings.map((w) => el("p", w)));
}

const someOf = (shown, all, command) => shown < all ? `${shown} of ${number(all)} · \`${command}\` lists them all` : "";

function drawPauses({ pauses }) {
  if (!pauses) return show("#pauses");
  show("#pauses",
    el("h2.warn", "Paused", el("small", "these shards go to no node but their last holders")),
    table(["Prefix", "Ends in"], pauses.map((p) => [p.prefix ?? "(all shards)", duration(Math.ceil(parseFloat(p.left)))])));
}

function drawUnled({ unled, some_unled: some = [] }) {
  if (!unled) return show("#unled");
  show("#unled",
    el("h2.bad", "Unled shards", el("small", someOf(some.length, unled, "tenure lease list --unled"))),
    some.length && table(["Shard", "Why"], some.map((u) => [u.shard, u.why])));
}

function drawRisks({ risks = {} }) {
  const draw = (section, title, flag, count, some = []) => count ? show(section,
    el("h2.warn", title, el("small", someOf(some.length, count, `tenure lease list ${flag}`))),
    some.length && table(["Shard", "Why"], some.map((r) => [r.shard, r.why]))) : show(section);
  draw("#risks", "Shards that one more failure would stop", "--at-risk", risks.shards, risks.some);
  draw("#degraded", "Shards with a standby that is down or behind", "--degraded", risks.degraded, risks.some_degraded);
}

function drawZones({ fleet: { zones = [] } = {} }) {
  if (!zones.length) return show("#zones");
  const total = zones.reduce((sum, z) => sum + (z.leases ?? 0), 0);
  const share = (leases = 0) => [Object.assign(el("progress"), { max: total || 1, value: leases }), `${number(100 * leases / (total || 1))}%`];
  show("#zones", heading("Zones"), table(["Zone", "Nodes", "Silent", "Drained", "Leases", "Share"], zones.map((z) =>
    [z.name ?? "(none)", number(z.nodes), el(`span.${z.silent ? "bad" : ""}`, number(z.silent)), number(z.drained), number(z.leases), share(z.leases)])));
}

function drawSilent({ fleet: { silent, some_silent: some = [] } = {} }) {
  if (!silent) return show("#silent");
  show("#silent",
    heading("Silent nodes", someOf(some.length, silent, "tenure node list")),
    el("div.names", some.map((n) => el("p", el("b", n.name), " ", el("small",
      [n.zone, duration(parseFloat(n.silence)), n.leases && `${number(n.leases)} leases`, n.drained && "drained"].filter(Boolean).join(" · "))))));
}

function drawFailovers({ failovers }) {
  if (!failovers) return show("#failovers", heading("Recent failovers", "none that the leader remembers"));
  const span = (text) => text && duration(parseFloat(text));
  show("#failovers",
    heading("Recent failovers", "one line for all that a node lost at once · `tenure lease failovers` has more"),
    table(["Ended", "Node", "Zone", "Cause", "Shards", "Led again", "TTL waited", "Vacant for", "Chosen"], failovers.map((f) => [
      f.at && new Date(f.at).toLocaleString("en-CA", { hour12: false }), f.from, f.zone, words(f.cause),
      [f.shard, f.shards > 1 && el("small", ` and ${number(f.shards - 1)} more`)],
      f.led_again === f.shards ? el("span.good", "all") : el("span.bad", `${number(f.led_again)} of ${number(f.shards)}`),
      span(f.waited), span(f.vacant), [f.to, f.why && el("small", ` ${f.why}`)]])));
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
    heading(`Change ${change.id}`, change.spares ? "a spare for a dead voter" : change.repair ? "a repair, begun by the leader" : `asked for by ${change.by}`),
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
    const role = s.name === status.leader && s.id === (status.leader_id ?? s.id) && progress.live ? el("span.chip.accent", "leader") : el("span.chip", s.role);
    return [s.name, [role, el("small", s.joining && "joining", s.leaving && "leaving")], s.address, s.zone,
      duration(parseFloat(progress.lag ?? 0)), stateOf(progress)];
  })));
}

let readings = [];

// Each reading has the running totals of renewals at the servers that answered, by the bound on their wait.
async function drawWaits(servers) {
  const pages = await Promise.all(servers.map((s) => ask(`server/${encodeURIComponent(s.name)}/metrics`).catch(() => "")));
  const totals = new Map();
  for (const [, bound, total] of pages.join("\n").matchAll(/^tenure_wait_seconds_bucket\{class="renewals",le="(.+)"\} (.+)$/gm)) {
    totals.set(bound, (totals.get(bound) ?? 0) + +total);
  }
  if (!totals.size) return;
  const buckets = [...totals].map(([bound, total]) => ({ bound: parseFloat(bound), total }));
  const from = servers.filter((_, i) => pages[i]).map((s) => s.name).join();
  const comparable = (r) => r.from === from && r.buckets.at(-1).total <= buckets.at(-1).total;
  readings = [...readings.filter(comparable).slice(-WINDOW), { from, buckets, at: performance.now() }];

  const seconds = (readings.at(-1).at - readings[0].at) / 1000;
  const within = buckets.map((b, i) => b.total - readings[0].buckets[i].total);
  const counts = within.map((n, i) => n - (within[i - 1] ?? 0));
  const label = (i) => i < buckets.length - 1 ? duration(buckets[i].bound) : "longer";
  const quantile = (q) => label(within.findIndex((n) => n >= q * within.at(-1)));
  const bar = (count, i) => {
    const fill = el("i");
    fill.style.height = count ? `${Math.max(3, 100 * count / Math.max(...counts))}%` : 0; // One slow wait must show.
    const tone = buckets[i].bound < 0.2 ? "accent" : buckets[i].bound < 1 ? "warn" : "bad";
    return Object.assign(el("div", el(`div.bar.${tone}`, fill), el("small", label(i))), { title: number(count) });
  };
  show("#waits",
    heading("Renewal waits", within.at(-1)
      ? `${number(within.at(-1) / seconds)} calls a second over ${number(seconds)} s · ` +
        `half within ${quantile(0.5)} · 99% within ${quantile(0.99)} · all within ${quantile(1)}`
      : "none yet"),
    el("div.bars", counts.map(bar)));
}

async function refresh() {
  let self;
  try {
    self = await ask("v1/cluster/describe", {});
    const [status, failovers] = await Promise.all([
      ask("leader/v1/cluster/status", {}),
      ask("leader/v1/lease/failovers", { limit: FAILOVERS }).catch(() => null)]); // A busy leader refuses lists first.
    show("#identity", `cluster ${status.cluster_id} · configuration ${status.config} · seen through ${self.server.name}`);
    drawLoss(status);
    drawFigures(status);
    drawWarnings(status);
    drawPauses(status);
    drawUnled(status);
    drawRisks(status);
    drawChange(status);
    drawServers(status);
    drawZones(status);
    drawSilent(status);
    if (failovers) drawFailovers(failovers);
    await drawWaits(status.servers);
    show("#trouble");
  } catch {
    const known = self?.configuration?.servers.map((s) => `${s.name} at ${s.address}`).join(", ");
    show("#trouble", !self ? "This server does not answer."
      : `No leader answers. This is ${self.server.name}, and its stage is “${words(self.stage)}”. ` +
        (known ? `It last heard of ${known}.` : "It waits to be named in `tenure cluster init` or in a reshape."));
  }
  $("main").classList.toggle("stale", !$("#trouble").hidden);
  setTimeout(refresh, 1000);
}

async function search() {
  const prefix = $("#search").value.trim();
  if (!prefix) return show("#found");
  const request = { prefix, limit: MATCHES };
  const found = await Promise.all([ask("leader/v1/lease/list", request), ask("leader/v1/node/list", request)]).catch(() => null);
  if (prefix !== $("#search").value.trim()) return;
  if (!found) return show("#found", heading("The search failed", "no leader answers"));
  const [{ leases = [], next: moreLeases }, { nodes = [], next: moreNodes }] = found;
  const note = moreLeases || moreNodes ? `the first ${MATCHES}` : leases.length + nodes.length ? "" : "no node, and no shard that is held";
  show("#found", heading(`Names that begin with “${prefix}”`, note),
    leases.length && table(["Shard", "Holder", "Address", "Token", "TTL", "Moving to"],
      leases.map((l) => [l.shard, l.holder, l.address, l.token, l.ttl, l.successor])),
    nodes.length && table(["Node", "State", "Address", "Zone", "Leases", "Candidacies"],
      nodes.map((n) => [n.name, [n.live ? el("span.chip.good", "live") : el("span.chip.bad", "silent"), n.drained && el("span.chip.warn", "drained")],
        n.address, n.zone, number(n.leases), number(n.candidacies)])));
}

let typing;
$("#search").addEventListener("input", () => {
  clearTimeout(typing);
  typing = setTimeout(search, 150);
});
refresh();
