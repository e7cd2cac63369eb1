const PATIENCE_MS = 5000;
const STALE_MS = 3500;
const NOTICE_MS = 30 * 86400e3;
const PAGE_ROWS = { shuffles: 12, agents: 8 };

// The last answer, and when it came. Only a leader has more than a status.
let view = {};
let answeredAt = performance.now();
const JOBS_SHOWN = 50;
const limits = { ...PAGE_ROWS };
const opened = new Set();

// Makes `old` like `fresh` and touches nothing that is the same, so a selection, a scroll or a click survives a refresh.
function patch(old, fresh) {
  if (old.nodeName !== fresh.nodeName) return old.replaceWith(fresh);
  if (old.isEqualNode(fresh)) return;
  if (old.nodeType === Node.TEXT_NODE) return old.replaceData(0, old.length, fresh.data);
  old.getAttributeNames().filter(each => !fresh.hasAttribute(each)).forEach(each => old.removeAttribute(each));
  for (const { name: each, value } of fresh.attributes) old.setAttribute(each, value);
  const children = [...fresh.childNodes];
  [...old.childNodes].slice(children.length).forEach(extra => extra.remove());
  children.forEach((child, i) => old.childNodes[i] ? patch(old.childNodes[i], child) : old.append(child));
}

function withData(node, data) {
  Object.assign(node.dataset, data);
  return node;
}

const tile = (value, label, className = '') => el('div', 'tile', el('b', className, value), el('span', '', label));
const rate = value => `${bytes(value)}/s`;
const sum = values => values.reduce((a, b) => a + b, 0);
const total = traffic => sum(Object.values(traffic));
const linkTo = id => Object.assign(el('a', '', `controller${id}`), { href: `${location.protocol}//${DATA.controllers[id]}/` });
const linksToOthers = () => DATA.controllers.flatMap((_, id) => id === view.status?.id ? [] : [' ', linkTo(id)]);
const more = (what, shown) => shown >= limits[what] ? withData(el('button', '', 'Show more'), { more: what }) : '';

const UNMANAGED = { observed_bytes: 'only observed', pass_through_bytes: 'passed through', encrypted_bytes: 'encrypted', unlabelled_bytes: 'not recognised' };

// Reasons under half a percent are left out: the protocol's own messages are always a little.
const whyUnmanaged = traffic => Object.entries(UNMANAGED)
  .filter(([kind]) => traffic[kind] > 0.005 * total(traffic))
  .map(([kind, reason]) => `${percent(traffic[kind] / total(traffic))} ${reason}`).join(', ');

function controllerProblems({ id, unreachable, ledger, hosts_awaited: awaited, certificate_expiry: expiry, failing_job_sources: sources = [] }) {
  const expiresSoon = expiry && 1000 * expiry < Date.now() + NOTICE_MS;
  return [
    ...ledger === 'recovering' ? [{ serious: true, text: `The ledger has gone back, and may lack transfers until every agent has confirmed it. Hosts awaited: ${count(awaited)}` }] : [],
    ...unreachable.length ? [{ serious: true, text: `Controllers that do not answer the leader: ${unreachable.map(other => `controller${other}`).join(', ')}` }] : [],
    ...sources.map(({ source, detail }) => ({ serious: true, text: `The job source ${source} is failing: ${detail}` })),
    ...expiresSoon ? [{ text: `The certificate of controller${id} expires on ${new Date(1000 * expiry).toISOString().slice(0, 10)}` }] : [],
  ];
}

const listProblems = problems => el('ul', '', ...problems.map(({ serious, text }) => el('li', serious ? 'bad' : 'warn', text)));

function notLeading(status) {
  const other = status.leader !== null && status.leader !== status.id;
  return [
    other ? el('p', 'lead', 'Only the leader sees the cluster. Open ', linkTo(status.leader), '.')
      : el('p', 'lead bad', 'This controller knows of no working leader.'),
    other ? '' : el('p', '', 'Jobs go on without one. It may be the one that is cut off, so try', ...linksToOthers()),
    listProblems(controllerProblems(status)),
  ];
}

function health({ status, overview }) {
  if (!overview) return notLeading(status);
  const problems = [...controllerProblems(status), ...overview.problems].sort((a, b) => !a.serious - !b.serious);
  const serious = problems.some(problem => problem.serious);
  const { traffic, agents, agents_connected: connected } = overview;
  const replicas = DATA.controllers.length || 1;
  return [
    serious ? el('p', 'lead bad', 'No.') : problems.length ? el('p', 'lead warn', 'Yes, with warnings.') : el('p', 'lead good', 'Yes.'),
    listProblems(problems),
    el('div', 'tiles',
      tile(`${replicas - status.unreachable.length} of ${replicas}`, 'controllers answer', status.unreachable.length ? 'bad' : ''),
      tile(`${count(connected)} of ${count(agents)}`, 'agents are connected', connected < agents ? 'bad' : ''),
      tile(count(overview.shuffles_fetching), 'shuffles are being fetched'),
      total(traffic)
        ? tile(percent(traffic.managed_bytes / total(traffic)), [`of ${bytes(total(traffic))} was managed`, whyUnmanaged(traffic)].filter(Boolean).join('; '))
        : tile('–', 'no fetch has reached an agent'),
      tile(bytes(overview.read_ahead_bytes), `read ahead; ${bytes(overview.read_ahead_used_bytes)} used, ${bytes(overview.read_ahead_wasted_bytes)} wasted`),
      // Precision is 0 until a large fetch has arrived.
      overview.predicted_precision
        ? tile(percent(overview.predicted_share), `of large fetches were predicted; ${percent(overview.predicted_precision)} of predictions came true`)
        : tile('–', 'no large fetch so far')),
  ];
}

function shuffle({ name: id, application, tenant, place, state, measured, summary, explanation }) {
  const fetched = total(measured.traffic);
  const written = measured.written_bytes;
  const tone = summary.startsWith('cut off') ? 'bad' : state === 'NOT_MANAGED' ? 'warn' : '';
  const inPlan = place && state === 'FETCHING' ? [`It is number ${place} in the plan’s order${tenant ? `, for the tenant ${tenant}` : ''}.`] : [];
  const row = el('details', 'row',
    el('summary', '',
      application ? name(application, ' ', el('span', 'note', id)) : name(id),
      bar(0, written && fetched / written, state === 'FETCHING' ? 'accent' : ''),
      el('span', '', written ? `${bytes(fetched)} of ${bytes(written)}` : bytes(fetched)),
      el('span', `name ${tone}`, summary)),
    list([...explanation, ...inPlan]));
  row.open = opened.has(id);
  return withData(row, { id });
}

const shuffleList = ({ shuffles, overview }) => [
  note(!overview.shuffles ? 'No agent has seen a shuffle yet.' : `${count(shuffles.length)} of ${count(overview.shuffles)} shuffles.`),
  ...shuffles.map(shuffle),
  more('shuffles', shuffles.length),
];

function agentRow(agent) {
  const faults = agent.disk_faults.map(({ path, device, state: fault }) => `${path || device} is ${fault.toLowerCase()}`);
  const state = !agent.connected ? 'not connected' : [agent.problem, ...faults].filter(Boolean).join('; ');
  const known = text => agent.mode ? text : '–';
  return [
    name(agent.name), state ? el('div', 'name bad', state) : known('healthy'), `rack${agent.rack}`, known(agent.mode), known(agent.version),
    known(bytes(total(agent.traffic))), whyUnmanaged(agent.traffic) || known('none'),
    known(count(agent.held_requests)), known(seconds(agent.hold_longest_s)),
  ];
}

const agentList = ({ agents }) => [
  table(['Host', 'Health', 'Rack', 'Mode', 'Version', 'Sent', 'Not managed', 'Held now', 'Longest recent hold'], agents.map(agentRow)),
  more('agents', agents.length),
];

const diskState = state => state === 'UNKNOWN' ? '–' : el('span', { SOUND: '', SLOW: 'warn' }[state] ?? 'bad', state.toLowerCase());

const newFiles = ({ avoided, share_percent: share }) => avoided ? el('span', 'warn', 'avoided by hand') : share == null ? 'not steered' : `${share}%`;

function disks({ busiest_disks: busiest }) {
  const measured = (value, format) => value ? format(value) : 'not measured';
  return section('Which disks are busiest?', busiest.length ? 'Those with the longest queues now. A queue is how long the disk needs for the requests that it has, from any program. New files are in percent of what the host’s best disk gets.' : 'No disk is busy now.',
    !busiest.length ? '' : table(['Disk', 'Health', 'New files', 'Queue', 'Seek', 'Rate', 'Fetches read', 'Fetches waiting', 'Left to fetch', 'Mean read', 'Idle while fetches waited'],
      busiest.map(({ name: text, disk }) => [name(text), diskState(disk.state), newFiles(disk),
        ...disk.seek_s ? [seconds(disk.queue_s), `${(1000 * disk.seek_s).toFixed(1)}\u00a0ms`] : ['–', '–'], measured(disk.bytes_per_second, rate),
        count(disk.streams), count(disk.waiting),
        bytes(disk.remaining_bytes), disk.reads ? bytes(disk.read_bytes / disk.reads) : '–', seconds(disk.idle_with_work_s)])));
}

function links(racks, direction) {
  const spines = racks[0].up.map((_, spine) => `spine${spine}`);
  const cells = spines.flatMap((spineName, spine) => racks.map((rack, index) => {
    const { load, capacity, nominal } = rack[direction][spine];
    const up = rack.up[spine].up && rack.down[spine].up;
    const background = !up ? DOWN : (capacity < 0.75 * nominal ? weakShade : shade)(load / capacity);
    return withData(styled(el('div'), { background }),
      { tip: `rack${index}/${spineName}: ${up ? `${rate(load)} of an estimated ${rate(capacity)}` : 'down'}` });
  }));
  return el('div', '', el('h3', '', direction === 'up' ? 'From the racks' : 'To the racks'),
    chart(spines, 18, styled(el('div', 'cells', ...cells), { gridTemplateColumns: `repeat(${racks.length}, 1fr)` }), 'rack0', `rack${racks.length - 1}`));
}

function fabric({ switches_leased: switches }, { racks }) {
  const title = 'Which uplinks are busiest?';
  if (!switches) return section(title, 'No switch reports to Foreflow, so nothing is known of the links.');
  return section(title, 'Each cell is one rack’s link to one spine; hosts’ own links are not shown. Point at it or touch it for its figures.',
    el('div', 'columns', links(racks, 'up'), links(racks, 'down')),
    key([shade(0), 'idle'], [shade(1), 'full'], [weakShade(1), 'has lost capacity'], [DOWN, 'down']),
    note(`The fullest switch holds ${count(Math.max(...racks.map(rack => rack.rules)))} of ${count(DATA.rule_capacity)} path rules.`));
}

const clock = millis => new Date(millis).toLocaleString('en-GB', { weekday: 'short', hour: '2-digit', minute: '2-digit', second: '2-digit' });

function deadlineTile({ deadline_millis: due, expected_end_millis: expected, latest_end_millis: latest }) {
  if (!due) return tile('–', 'no deadline for the night; jobs.deadline sets one');
  const gap = `${count(Math.ceil(Math.abs(expected - due) / 60e3))}\u00a0min`;
  if (expected > due) return tile(clock(due), `is the deadline, and the night is expected to miss it by ${gap}`, 'bad');
  return tile(clock(due), `is the deadline, with ${gap} to spare${latest > due ? ', but it is at risk' : ''}`, latest > due ? 'warn' : 'good');
}

function tonight(forecast) {
  const title = 'When will tonight end?';
  const leftOut = forecast.long_lived.length ? [`Left out, since they run like servers or streams: ${forecast.long_lived.join(', ')}`] : [];
  const caveats = [
    ...forecast.failed.slice(0, JOBS_SHOWN).map(({ job, id }) => ({ serious: true, text: `${job} has failed, as ${id}` })),
    ...forecast.at_risk.slice(0, JOBS_SHOWN).map(job => ({ serious: (job.expected_end_millis || Date.now()) > job.deadline_millis,
      text: `${job.job} is due at ${clock(job.deadline_millis)}, and ${job.expected_end_millis ? `is expected at ${clock(job.expected_end_millis)}` : 'nothing says when it will end'}` })),
    ...forecast.at_risk.length > JOBS_SHOWN ? [{ text: `${count(forecast.at_risk.length - JOBS_SHOWN)} more jobs are at risk. foreflow forecast lists them.` }] : [],
    ...[...forecast.caveats, ...leftOut].map(text => ({ text })),
  ];
  if (!forecast.nights_learnt) return section(title, 'There is no forecast until the controllers have watched one night, through the setting jobs.sources.', listProblems(caveats));
  if (!forecast.critical_path.length) return section(title, 'There is no forecast, since no job that recurs has run tonight or is still expected.', listProblems(caveats));
  const ahead = forecast.critical_path.filter(job => job.state !== 'done');
  return section(title, `Judging by ${count(forecast.nights_learnt)} earlier night(s).`,
    el('div', 'tiles', tile(clock(forecast.expected_end_millis), `between ${clock(forecast.earliest_end_millis)} and ${clock(forecast.latest_end_millis)}`), deadlineTile(forecast)),
    listProblems([
      ...forecast.resembles_earlier_nights ? [] : [{ text: 'Many of tonight’s jobs are new, or far from their usual order or size, so do not rely on this.' }],
      ...caveats,
      ...forecast.unmatched_rules.map(match => ({ text: `“${match}” in a rule matches no job.` })),
    ]),
    ahead.length ? table(['On the critical path', 'State', 'Expected end'], ahead.map(job => [name(job.job), job.state, clock(job.end_millis)])) : '');
}

// The search boxes outlive each refresh, and so keep their focus.
const searches = {
  shuffles: searchBox('Find a job by name, id or tenant', () => search('shuffles')),
  agents: searchBox('Find a host, rack, mode or version', () => search('agents')),
};
const parts = Object.fromEntries(['age', 'health', 'tonight', 'shuffles', 'agents', 'hardware'].map(part => [part, el('div')]));
const leaderOnly = el('div', '',
  parts.tonight,
  section('Why is a job slow?', 'Each shuffle, with the bytes fetched and written. Open one to see what its fetches waited for.', searches.shuffles, parts.shuffles),
  section('How are the agents?', 'Those in trouble come first. Bytes are counted from each agent’s start.', searches.agents, parts.agents),
  parts.hardware);
const fill = (part, children) => patch(parts[part], el('div', '', ...children));

function drawAge() {
  const ageMs = performance.now() - answeredAt;
  const age = `${Math.floor(ageMs / 1000)}\u00a0s`;
  const { status } = view;
  const stale = ageMs > STALE_MS;
  document.body.className = stale ? 'stale' : '';
  patch(parts.age, stale
    ? el('div', 'banner', el('b', 'bad', `This controller has not answered for ${age}.`), ' What follows is out of date. Try', ...linksToOthers())
    : el('div', 'note', status ? `From controller${status.id}, ${status.role} in term ${status.term}, ${age} ago.` : 'Asking…'));
}

// Rows are patched by position, so the focus must follow its shuffle to another.
function keepingFocus(redraw) {
  const idOf = node => node?.closest('details')?.dataset.id;
  const id = idOf(document.activeElement);
  redraw();
  if (id === idOf(document.activeElement)) return;
  document.activeElement.blur();
  [...parts.shuffles.querySelectorAll('summary')].find(row => idOf(row) === id)?.focus({ preventScroll: true });
}

function draw() {
  drawAge();
  fill('health', health(view));
  leaderOnly.hidden = !view.overview;
  if (view.overview) {
    fill('tonight', view.forecast ? [tonight(view.forecast)] : []);
    keepingFocus(() => fill('shuffles', shuffleList(view)));
    fill('agents', agentList(view));
    // The disks' table changes its height at most refreshes, which would move whatever followed it.
    fill('hardware', [fabric(view.status, view.overview), disks(view.overview)]);
  }
  showTip();
}

async function ask(path) {
  const reply = await fetch(`api/${path}`, { signal: AbortSignal.timeout(PATIENCE_MS) });
  if (!reply.ok) throw new Error(await reply.text());
  return reply.json();
}

const askFor = what => ask(`${what}?${new URLSearchParams({ name: searches[what].value.trim(), limit: limits[what] })}`);
let refreshes = 0;
let timer;

async function refresh() {
  clearTimeout(timer);
  const mine = ++refreshes;
  let fresh;
  try {
    const status = await ask('status');
    const [overview, shuffles, agents, forecast] = status.role === 'leader' && status.ready
      ? await Promise.all([ask('overview'), askFor('shuffles'), askFor('agents'), ask('forecast').catch(() => undefined)]) : [];
    fresh = { status, overview, shuffles, agents, forecast };
  } catch {
    // The page's age tells of it.
  }
  // A search has asked again meanwhile.
  if (mine !== refreshes) return;
  timer = setTimeout(refresh, 1000);
  if (fresh) {
    view = fresh;
    answeredAt = performance.now();
    draw();
  }
}

function search(what) {
  limits[what] = PAGE_ROWS[what];
  refresh();
}

onclick = ({ target }) => {
  const row = target.closest('summary')?.parentNode;
  if (row) opened[row.open ? 'delete' : 'add'](row.dataset.id);
  if (target.dataset.more) {
    limits[target.dataset.more] *= 4;
    refresh();
  }
};

leaderOnly.hidden = true;
show('Cluster', parts.age, section('Is the cluster healthy?', '', parts.health), leaderOnly);
setInterval(drawAge, 500);
refresh();
