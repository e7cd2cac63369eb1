const TIMELINE_STEPS = 400;
const seconds = value => `${value.toFixed(1)} s`;

function flatten(value, prefix = '') {
  if (value === null || typeof value !== 'object') return [[prefix, value]];
  return Object.entries(value).flatMap(([key, item]) => flatten(item, prefix ? `${prefix}.${key}` : key));
}

function figure(key, value) {
  if (value === null || value === undefined) return '–';
  if (typeof value !== 'number') return String(value);
  return /(^|_)bytes(_|$)/.test(key) ? bytes(value) : count(value);
}

function bars(runs, key, withBound) {
  const longest = Math.max(...runs.map(run => run[key]));
  const local = runs.find(run => run.policy === 'local');
  return table(['Policy', 'Time', 'Speed-up over local', ''], runs.map(run => [
    run.policy,
    seconds(run[key]),
    local ? `${(local[key] / run[key]).toFixed(2)}×` : '–',
    bar(run[key] / longest, run.policy === 'foreflow', withBound && run.bound_s / longest),
  ]));
}

function timeline(run, order, spanS) {
  const jobs = new Map(run.jobs.map(job => [job.name, job]));
  const stepS = spanS / TIMELINE_STEPS;
  const colour = run.policy === 'foreflow' ? '#1c64d6' : '#93a0b2';
  return grid(order.length, TIMELINE_STEPS, Math.min(240, 14 * order.length), (row, step) => {
    const job = jobs.get(order[row]);
    return job && job.start_s < (step + 1) * stepS && job.end_s >= step * stepS && (job.failed ? '#c62f2f' : colour);
  }, row => {
    const job = jobs.get(order[row]);
    return job ? `${job.name}: ${seconds(job.start_s)} to ${seconds(job.end_s)}` : '';
  });
}

function heatMap(loads, stepS, spanS) {
  if (!loads.length) return el('p', 'note', 'Not recorded.');
  const share = (row, step) => loads[row].shares[step];
  return grid(loads.length, Math.ceil(spanS / stepS), Math.min(200, 10 * loads.length),
    (row, step) => share(row, step) !== undefined && shade(share(row, step)),
    (row, step) => `${loads[row].name} at ${seconds(step * stepS)}: ${percent(share(row, step) ?? 0)}`);
}

const PREDICTION_FIGURES = [
  ['predicted_share', 'Bytes of large fetches that were announced before their request', percent],
  ['predicted_share_beyond_first_requests', "The same, beyond each task's first requests", percent],
  ['predicted_precision', 'Announced bytes that were fetched as announced', percent],
  ['predicted_sizes_checked', 'Predicted sizes compared with the bytes sent', count],
  ['predicted_sizes_wrong', 'Of those, not exact', count],
  ['predictions_cancelled', 'Predictions that never happened, and were cancelled', count],
  ['predictions_pending', 'Predictions still open when the run ended', count],
];
const LEADS = [['under_1ms', 'Under 1 ms'], ['1ms_to_10ms', '1 to 10 ms'], ['10ms_to_100ms', '10 to 100 ms'],
  ['100ms_to_1s', '0.1 to 1 s'], ['1s_to_10s', '1 to 10 s'], ['over_10s', 'Over 10 s']];

function prediction(run) {
  const leads = LEADS.map(([key, label]) => [label, run[`prediction_lead_${key}`] ?? 0]);
  return el('div', 'columns',
    section('Prediction', `Under ${run.policy}.`, table(['', 'Value'],
      PREDICTION_FIGURES.filter(([key]) => key in run).map(([key, label, format]) => [label, format(run[key])]))),
    section('Lead time', 'From announcement to request, for the fetches that were predicted.',
      table(['', 'Fetches', ''], leads.map(([label, share]) => [label, percent(share), bar(share, true)]))));
}

function repeatedJobs(runs, jobTimes, rounds) {
  const cell = ({ median_s, times_s, of_stock }) =>
    `${median_s.toFixed(2)} s (${Math.min(...times_s).toFixed(2)}–${Math.max(...times_s).toFixed(2)})${of_stock ? `, ${percent(of_stock)}` : ''}`;
  const names = [...new Set(jobTimes.map(times => times.job))];
  return section(`Each job over ${rounds} rounds`,
    "The median, the range, and the median's share of stock's. The rest of the page shows each policy's run of median makespan.",
    table(['Job', ...runs.map(run => run.policy)], names.map(name => [name, ...jobTimes.filter(times => times.job === name).map(cell)])));
}

function comparison({ runs, loads, job_times: jobTimes, all_runs: allRuns }) {
  const spanS = Math.max(...runs.map(run => run.makespan_s));
  const order = [...runs[0].jobs].sort((a, b) => a.start_s - b.start_s).map(job => job.name);
  const sideBySide = draw => el('div', 'columns', ...runs.map((run, i) =>
    el('div', '', el('h3', '', run.policy), draw(run, loads[i]), axis('0 s', seconds(spanS)))));
  const keys = [...new Set(runs.flatMap(Object.keys))].filter(key => !['policy', 'jobs', 'violations'].includes(key));
  const problems = runs.flatMap(run => [
    ...run.violations,
    ...run.jobs.filter(job => job.failed).map(job => `job ${job.name} failed`),
    ...run.bytes_verified === run.bytes_expected ? [] : ['not every byte was verified'],
    ...run.emulation_valid ? [] : ['the machine, not the model, set the pace'],
  ].map(problem => el('p', 'bad', `${run.policy}: ${problem}`)));
  const timesByName = runs.map(run => new Map(run.jobs.map(job => [job.name, seconds(job.end_s - job.start_s)])));
  return [
    ...problems,
    el('div', 'columns',
      section('Makespan', runs[0].bound_s ? `No schedule can end before the mark, at ${seconds(runs[0].bound_s)}.` : 'Until the last job ends.',
        bars(runs, 'makespan_s', true)),
      section('Mean job time', 'From when a job may start until it ends.', bars(runs, 'job_mean_s', false))),
    ...jobTimes ? [repeatedJobs(runs, jobTimes, allRuns.length / runs.length)] : [],
    ...runs.filter(run => run.predicted_share > 0).map(prediction),
    section('Jobs', 'One row for each job. Point at a row for its name.', sideBySide(run => timeline(run, order, spanS))),
    section('Links', 'Point at a row for its name. Darker is nearer the nominal rate.', sideBySide((run, load) => heatMap(load.links, load.step_s, spanS))),
    section('Disks', 'Darker is nearer the nominal rate. A collapsed disk is busy but pale.',
      sideBySide((run, load) => heatMap(load.disks, load.step_s, spanS))),
    section('Figures', 'As in report.json.',
      table(['', ...runs.map(run => run.policy)], keys.map(key => [key, ...runs.map(run => figure(key, run[key]))]))),
    el('section', '', el('details', '', el('summary', '', 'Time of each job'),
      table(['Job', ...runs.map(run => run.policy)], order.map(name => [name, ...timesByName.map(times => times.get(name) ?? '')])))),
  ];
}

show(DATA.title, ...DATA.runs ? comparison(DATA) : [
  section('Figures', 'As in report.json.', table(['', 'Value'], flatten(DATA.figures).map(([key, value]) => [key, figure(key, value)]))),
]);
