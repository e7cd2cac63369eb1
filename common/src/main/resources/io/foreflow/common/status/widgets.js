const DATA = JSON.parse(document.getElementById('data').textContent);

// Strings become text nodes here and nowhere is markup parsed, so users' names stay text.
function el(tag, className, ...children) {
  const node = document.createElement(tag);
  if (className) node.className = className;
  node.append(...children);
  return node;
}

function show(title, ...parts) {
  document.title = `${title} · Foreflow`;
  document.querySelector('main').replaceChildren(el('h1', '', title), ...parts);
}

const section = (title, note, ...parts) => el('section', '', el('h2', '', title), el('p', 'note', note), ...parts);
const axis = (...labels) => el('div', 'axis', ...labels.map(label => el('span', '', label)));
const percent = share => `${Math.round(100 * share)}%`;
const count = value => value.toLocaleString('en', { maximumFractionDigits: 3 });

function bytes(value) {
  const unit = Math.max(0, Math.min(5, Math.floor(Math.log10(value) / 3)));
  return `${Number((value / 1000 ** unit).toPrecision(3))} ${['B', 'kB', 'MB', 'GB', 'TB', 'PB'][unit]}`;
}

function table(head, rows) {
  const row = tag => cells => el('tr', '', ...cells.map(cell => el(tag, '', cell)));
  return el('table', '', row('th')(head), ...rows.map(row('td')));
}

function bar(share, accent, mark) {
  const fill = el('i');
  fill.style.width = `${100 * Math.min(1, share)}%`;
  const node = el('div', accent ? 'bar accent' : 'bar', fill);
  if (mark) node.appendChild(el('u')).style.left = `${100 * mark}%`;
  return node;
}

// From near white at 0 to deep blue at 1.
const shade = share => `hsl(216 76% ${96 - 66 * Math.min(1, share)}%)`;

// One pixel a cell, stretched by the browser, so that thousands of cells cost nothing.
// `cell(row, column)` gives a colour, or nothing; `describe(row, column)` gives the tooltip.
function grid(rows, columns, heightPx, cell, describe) {
  const canvas = Object.assign(el('canvas'), { width: columns, height: rows });
  canvas.style.height = `${heightPx}px`;
  const pen = canvas.getContext('2d');
  for (let row = 0; row < rows; row++) {
    for (let column = 0; column < columns; column++) {
      const colour = cell(row, column);
      if (!colour) continue;
      pen.fillStyle = colour;
      pen.fillRect(column, row, 1, 1);
    }
  }
  const at = (offset, size, cells) => Math.min(cells - 1, Math.max(0, Math.floor(offset / size * cells)));
  canvas.describe = ({ x, y }) => {
    const box = canvas.getBoundingClientRect();
    return describe(at(y - box.top, box.height, rows), at(x - box.left, box.width, columns));
  };
  return canvas;
}

// The browser's own tooltip takes longer to appear than the live page keeps a canvas.
const tip = document.body.appendChild(el('div', 'tip'));
let pointer = { x: -1, y: -1 };

function showTip() {
  tip.textContent = document.elementFromPoint(pointer.x, pointer.y)?.describe?.(pointer) ?? '';
  tip.style.left = `${Math.min(pointer.x + 12, innerWidth - tip.offsetWidth - 20)}px`;
  tip.style.top = `${pointer.y + 16}px`;
}

onmousemove = ({ x, y }) => {
  pointer = { x, y };
  showTip();
};
onscroll = showTip;
