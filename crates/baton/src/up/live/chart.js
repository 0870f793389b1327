// One figure over the last minute.

import { $, number } from './common.js';
import { HISTORY_MS, samples } from './history.js';

// When a button was pressed.
export const marks = [];

// Room for the labels of the axes.
const [LEFT, TOP, BOTTOM] = [38, 6, 15];

export function drawChart(id, figure, note) {
  const canvas = $(`#${id} canvas`);
  const pen = canvas.getContext('2d');
  const [width, height] = [canvas.clientWidth, canvas.clientHeight];
  [canvas.width, canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
  pen.scale(devicePixelRatio, devicePixelRatio);
  const known = samples.filter(it => Number.isFinite(it[figure]));
  const ceiling = roundUp(Math.max(2, ...known.map(it => it[figure])));
  const x = at => width - ((width - LEFT) * (samples.at(-1).at - at)) / HISTORY_MS;
  const y = value => TOP + (height - TOP - BOTTOM) * (1 - value / ceiling);

  const levels = [0, ceiling / 2, ceiling];
  pen.fillStyle = '#8883';
  levels.forEach(level => pen.fillRect(LEFT, y(level), width, 1));
  marks.filter(at => x(at) > LEFT).forEach(at => pen.fillRect(x(at), TOP, 1, y(0) - TOP));
  Object.assign(pen, { fillStyle: '#888', font: '10px system-ui', textAlign: 'right' });
  levels.forEach(level => pen.fillText(compact(level), LEFT - 5, y(level) + 4));
  pen.fillText('now', width, height - 2);
  pen.textAlign = 'left';
  pen.fillText(`${HISTORY_MS / 1000} s ago`, LEFT, height - 2);
  canvas.ariaLabel = `from 0 to ${number(ceiling)}, over the last minute`;

  pen.fillStyle = pen.strokeStyle = getComputedStyle(canvas).color;
  pen.lineWidth = 1.6;
  pen.lineJoin = 'round';
  for (const stretch of stretches(known)) {
    const line = new Path2D();
    stretch.forEach(it => line.lineTo(x(it.at), y(it[figure])));
    pen.globalAlpha = 1;
    pen.stroke(line);
    [stretch.at(-1), stretch[0]].forEach(it => line.lineTo(x(it.at), y(0)));
    pen.globalAlpha = 0.12;
    pen.fill(line);
  }
  $(`#${id} b`).textContent = number(samples.at(-1)[figure]);
  $(`#${id} small`).textContent = note;
}

const compact = new Intl.NumberFormat('en', { notation: 'compact' }).format;

// To a number whose half is also round.
function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * [1, 2, 4, 6, 8, 10].find(step => step * unit >= value);
}

// A line breaks where nothing was measured.
function stretches(known) {
  const found = [];
  known.forEach((it, index) => {
    if (it.since === known[index - 1]?.at) found.at(-1).push(it);
    else found.push([it]);
  });
  return found;
}
