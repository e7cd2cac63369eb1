const ROWS_MAX = 25;
const RED = '#c62f2f';
const AMBER = '#e8a013';
const HOLDUPS = {
  DISK: 'disk', SENDING_HOST: 'sending link of', RECEIVING_HOST: 'receiving link of',
  UPLINKS: 'uplinks of', DOWNLINKS: 'downlinks of', REDUCER: 'reducer of',
};

const tile = (label, value, bad) => el('div', 'tile', el('b', bad ? 'bad' : '', value), el('span', '', label));
const rate = value => `${bytes(value)}/s`;
const firstOf = (items, noun) => items.length > ROWS_MAX ? ` The first ${ROWS_MAX} of ${count(items.length)} ${noun}.` : '';

function tiles(status, plan) {
  const fallenBack = DATA.hosts.length - status.agents_leased;
  return el('div', 'tiles',
    tile(`leads, in term ${status.term}`, `controller${status.id}`),
    tile(`of ${count(DATA.hosts.length)} agents on fallback`, count(fallenBack), fallenBack > 0),
    tile('switches leased', count(status.switches_leased)),
    tile('live transfers', count(plan.live_transfers)),
    tile('of large bytes predicted', percent(plan.predicted_share ?? 0)),
    tile('of predictions came true', percent(plan.predicted_precision ?? 0)),
    tile('of known work left', `${count(Math.round(plan.backlog_s))} s`));
}

function links(racks, direction) {
  const link = (spine, rack) => racks[rack][direction][spine];
  const spines = racks[0][direction].length;
  return el('div', '', el('h3', '', direction === 'up' ? 'Leaf to spine' : 'Spine to leaf'),
    grid(spines, racks.length, Math.min(120, 24 * spines), (spine, rack) => {
      const { up, load, nominal, capacity } = link(spine, rack);
      return !up ? RED : capacity < 0.75 * nominal ? AMBER : shade(load / nominal);
    }, (spine, rack) => {
      const { up, load, capacity, unseen, weight } = link(spine, rack);
      return `rack${rack}/spine${spine}: ${up ? `${rate(load)} of ${rate(capacity)}, ${rate(unseen)} unplaced, weight ${percent(weight)}` : 'down'}`;
    }),
    axis('rack0', `rack${racks.length - 1}`));
}

function fabric(plan) {
  const fullest = Math.max(...plan.racks.map(rack => rack.rules));
  return section('Fabric', 'A row for each spine and a column for each rack. Darker is busier, amber has lost capacity, red is down or unheard.',
    el('div', 'columns', links(plan.racks, 'up'), links(plan.racks, 'down')),
    el('h3', '', `Rule tables: the fullest holds ${count(fullest)} of ${count(DATA.rule_capacity)}`),
    grid(1, plan.racks.length, 12, (_, rack) => shade(plan.racks[rack].rules / DATA.rule_capacity),
      (_, rack) => `leaf${rack}: ${plan.racks[rack].rules} rules`));
}

function jobs({ shuffles }) {
  return section('Shuffles', shuffles.length ? `Most urgent first.${firstOf(shuffles, 'shuffles')}` : 'None is running.',
    table(['Name', 'Progress', 'Left', 'Class', 'Reducers', 'Waits for'], shuffles.slice(0, ROWS_MAX).map(shuffle => [
      shuffle.name,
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

async function refresh() {
  try {
    const [status, plan] = await Promise.all(['api/status', 'api/plan'].map(async path => (await fetch(path)).json()));
    const leader = status.leader === null || status.leader === status.id ? 'No leader is in office.' : `Open controller${status.leader}, which leads.`;
    show('Cluster', ...plan.racks
      ? [tiles(status, plan), fabric(plan), disks(plan), jobs(plan)]
      : [section(`controller${status.id} is ${status.role} in term ${status.term}`, leader)]);
  } catch (error) {
    show('Cluster', el('p', 'bad', `This controller does not answer: ${error.message}`));
  }
  setTimeout(refresh, 1000);
}

refresh();
