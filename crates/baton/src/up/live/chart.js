// One figure over the last minute.

import { $, number } from './common.js';
import { HISTORY_MS, samples } from './history.js';

// When a button was pressed.
export const marks = [];

export function drawChart(id, figure, headline, note) {
  const canvas = $(`#${id} canvas`);
  const pen = canvas.getContext('2d');
  const [width, height] = [canvas.clientWidth, canvas.clientHeight];
  [canvas.width, canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
  pen.scale(devicePixelRatio, devicePixelRatio);
  const known = samples.filter(it => Number.isFinite(it[figure]));
  const peak = Math.max(0, ...known.map(it => it[figure]));
  const x = at => width * (1 - (samples.at(-1).at - at) / HISTORY_MS);
  const y = value => height - 1 - ((height - 6) * value) / (peak || 1);

  pen.fillStyle = '#8883';
  pen.fillRect(0, height - 1, width, 1);
  marks.forEach(at => pen.fillRect(x(at), 0, 1, height));
  pen.fillStyle = pen.strokeStyle = getComputedStyle(canvas).color;
  pen.lineWidth = 1.6;
  pen.lineJoin = 'round';
  for (const stretch of stretches(known)) {
    const line = new Path2D();
    stretch.forEach(it => line.lineTo(x(it.at), y(it[figure])));
    pen.globalAlpha = 1;
    pen.stroke(line);
    [stretch.at(-1), stretch[0]].forEach(it => line.lineTo(x(it.at), height));
    pen.globalAlpha = 0.12;
    pen.fill(line);
  }
  $(`#${id} b`).textContent = number(headline);
  $(`#${id} small`).textContent = `peak ${number(peak)}${note}`;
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
