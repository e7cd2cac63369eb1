const ROWS_MAX = 25;
const NAMES_MAX = 8;
const PATIENCE_MS = 5000;
const RED = '#c62f2f';
const AMBER = '#e8a013';
const HOLDUPS = {
  DISK: 'disk', SENDING_HOST: 'sending link of', RECEIVING_HOST: 'receiving link of',
  UPLINKS: 'uplinks of', DOWNLINKS: 'downlinks of', REDUCER: 'reducer of',
};

const tile = (label, value, bad) => el('div', 'tile', el('b', bad ? 'bad' : '', value), el('span', '', label));
const rate = value => `${bytes(value)}/s`;
const some = names => names.slice(0, NAMES_MAX).join(', ') + (names.length > NAMES_MAX ? ` and ${count(names.length - NAMES_MAX)} more` : '');
const warning = (label, names) => names.length ? el('p', 'bad', `${label}: ${some(names)}`) : '';
const isWeak = ({ capacity, nominal }) => capacity < 0.75 * nominal;

function tiles(status, plan) {
  const fallenBack = DATA.hosts.length - status.agents_leased;
  // Both are 0 until a large fetch has arrived.
  const accuracy = share => plan.predicted_precision ? percent(share) : '–';
  return el('div', 'tiles',
    tile(`leads, in term ${status.term}`, `controller${status.id}`),
    tile(`of ${count(DATA.hosts.length)} agents on fallback`, count(fallenBack), fallenBack > 0),
    tile(`of ${count(DATA.switches)} switches leased`, count(status.switches_leased)),
    tile('live transfers', count(plan.live_transfers)),
    tile('of large bytes predicted', accuracy(plan.predicted_share)),
    tile('of predictions came true', accuracy(plan.predicted_precision)),
    tile('of known work left', `${count(Math.round(plan.backlog_s))} s`));
}

function links(racks, direction) {
  const link = (spine, rack) => racks[rack][direction][spine];
  const spines = racks[0][direction].length;
  return el('div', '', el('h3', '', direction === 'up' ? 'Leaf to spine' : 'Spine to leaf'),
    grid(spines, racks.length, Math.min(120, 24 * spines), (spine, rack) => {
      const { up, load, nominal } = link(spine, rack);
      return !up ? RED : isWeak(link(spine, rack)) ? AMBER : shade(load / nominal);
    }, (spine, rack) => {
      const { up, load, capacity, unseen, weight } = link(spine, rack);
      return `rack${rack}/spine${spine}: ${up ? `${rate(load)} of ${rate(capacity)}, ${rate(unseen)} unplaced, weight ${percent(weight)}` : 'down'}`;
    }),
    axis('rack0', `rack${racks.length - 1}`));
}

function fabric(status, plan) {
  if (!status.switches_leased) {
    return section('Fabric', 'No switch is connected, so the network chooses paths. The gate, order, pacing and read-ahead need none.');
  }
  const uplinks = plan.racks.flatMap(({ up, down }, rack) => up.map((link, spine) =>
    ({ name: `rack${rack}/spine${spine}`, ...!down[spine].up || down[spine].capacity < link.capacity ? down[spine] : link })));
  const fullest = Math.max(...plan.racks.map(rack => rack.rules));
  return section('Fabric', 'A row for each spine and a column for each rack. Darker is busier, amber has lost capacity, red is down.',
    el('div', 'columns', links(plan.racks, 'up'), links(plan.racks, 'down')),
    warning('Down', uplinks.filter(link => !link.up).map(link => link.name)),
    warning('Weak', uplinks.filter(link => link.up && isWeak(link)).map(link => `${link.name} at ${percent(link.capacity / link.nominal)}`)),
    el('h3', '', `Rule tables: the fullest holds ${count(fullest)} of ${count(DATA.rule_capacity)}`),
    grid(1, plan.racks.length, 12, (_, rack) => shade(plan.racks[rack].rules / DATA.rule_capacity),
      (_, rack) => `leaf${rack}: ${plan.racks[rack].rules} rules`));
}

function jobs(all, text) {
  const shuffles = all.filter(({ name, tenant }) => name.includes(text) || tenant.includes(text));
  const note = !all.length ? 'None is running.'
    : `${Math.min(ROWS_MAX, shuffles.length)} of ${count(all.length)}, most urgent first. Class 1 leads on links, and lifted reducers go ahead of their shuffle.`;
  return el('div', '', el('p', 'note', note),
    table(['Name', 'Tenant', 'Progress', 'Left', 'Class', 'Reducers', 'Waits for'], shuffles.slice(0, ROWS_MAX).map(shuffle => [
      shuffle.name,
      shuffle.tenant,
      bar(1 - shuffle.remaining_bytes / shuffle.total_bytes, true),
      `${bytes(shuffle.remaining_bytes)} of ${bytes(shuffle.total_bytes)}`,
      count(shuffle.priority),
      count(shuffle.reducers) + (shuffle.lifted_reducers ? ` (${shuffle.lifted_reducers} lifted)` : ''),
      `${HOLDUPS[shuffle.holdup.resource]} ${shuffle.holdup.where}`,
    ])));
}

function disks(plan) {
  const byRack = plan.racks.map((_, rack) => plan.disks.filter(disk => DATA.rack_of[disk.host] === rack));
  const busiest = [...plan.disks].sort((a, b) => b.backlog_s - a.backlog_s);
  const most = Math.max(1, busiest[0]?.backlog_s ?? 0);
  const name = disk => `${DATA.hosts[disk.host]}/disk${disk.disk}`;
  return section('Disks', 'Each rack’s busiest disks, in its column. Darker has more work left.', el('div', 'columns',
    el('div', '',
      grid(Math.max(1, ...byRack.map(own => own.length)), byRack.length, 210,
        (row, rack) => byRack[rack][row] && shade(byRack[rack][row].backlog_s / most),
        (row, rack) => byRack[rack].slice(row, row + 1).map(disk => `${name(disk)}: ${disk.streams} streams, ${disk.waiting} waiting`).join()),
      axis('rack0', `rack${byRack.length - 1}`)),
    table(['Disk', 'Streams', 'Waiting', 'Rate', 'Work left'], busiest.slice(0, 7).map(disk =>
      [name(disk), count(disk.streams), count(disk.waiting), rate(disk.rate), `${disk.backlog_s.toFixed(1)} s`]))));
}

// The search box outlives each refresh, and so keeps its focus.
const overview = el('div');
const search = Object.assign(el('input'), { type: 'search', placeholder: 'Find a job or tenant', oninput: showJobs });
const jobList = el('div');
const jobSection = el('section', '', search, el('h2', '', 'Shuffles'), jobList);
let running = [];

function showJobs() {
  jobList.replaceChildren(jobs(running, search.value.trim()));
}

function showAll(shuffles, ...parts) {
  // Redrawing would take a selection away from somebody who is copying a name.
  if (String(getSelection()) && document.activeElement !== search) return;
  overview.replaceChildren(...parts);
  jobSection.hidden = !shuffles;
  running = shuffles ?? [];
  showJobs();
  showTip();
}

async function refresh() {
  try {
    const [status, plan] = await Promise.all(['api/status', 'api/plan'].map(async path =>
      (await fetch(path, { signal: AbortSignal.timeout(PATIENCE_MS) })).json()));
    const leader = status.leader === null || status.leader === status.id ? 'No leader is in office.' : `Open controller${status.leader}, which leads.`;
    showAll(plan.shuffles, ...plan.racks
      ? [tiles(status, plan), warning('Agents not connected', plan.absent_hosts.map(host => DATA.hosts[host])), fabric(status, plan), disks(plan)]
      : [section(`controller${status.id} is ${status.role} in term ${status.term}`, leader)]);
  } catch (error) {
    showAll(null, el('p', 'bad', `This controller does not answer: ${error.message}`));
  }
  setTimeout(refresh, 1000);
}

show('Cluster', overview, jobSection);
refresh();
