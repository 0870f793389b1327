// Asks for the fleet's figures, draws them, and works the buttons.

import { drawChart, marks } from './chart.js';
import { chat } from './chat.js';
import { $, element, failure, number, post, sum } from './common.js';
import { logEvents } from './events.js';
import { sample } from './history.js';
import { drawNodes, picked } from './nodes.js';

const POLL_MS = 500;
const TROUBLES_SHOWN_MAX = 3;

function drawQuarantine({ quarantine, tickets }) {
  const row = ({ node, page_count, age_ms, cause, waiting_for }) => {
    const cells = [node, number(page_count), `${(age_ms / 1000).toFixed(1)} s`, cause, waiting_for];
    return element('tr', '', ...cells.map(cell => element('td', '', cell)));
  };
  $('#held tbody').replaceChildren(...quarantine.map(row));
  const more = tickets - quarantine.length;
  const none = 'None are. A page waits here until there is proof that no write can land on it.';
  const rest = more ? `and ${number(more)} younger tickets` : '';
  $('#held p').textContent = tickets ? rest : none;
}

function drawModels(models) {
  const line = ({ name, reason, workers, workers_wanted, requests_open }) => {
    const wanted = workers_wanted > 0 ? `, ${number(workers_wanted)} more wanted` : '';
    const figures = `${number(workers.length)} workers${wanted}, ${number(requests_open)} requests`;
    return element('p', 'quiet', `${name}: ${reason ? 'unavailable' : 'ready'}, ${figures}`);
  };
  $('#models').replaceChildren(...models.map(line));
  // Options are only added, so that a redraw loses neither the choice nor an open menu.
  const menu = $('#model');
  const isNew = ({ name }) => ![...menu.options].some(option => option.value === name);
  menu.append(...models.filter(isNew).map(({ name }) => new Option(name, name)));
  menu.hidden = menu.options.length < 2;
}

function drawTroubles(troubles, now) {
  const lines = [...troubles];
  if (now.lateErrors) lines.push(`requests are refused or fail: ${number(now.lateErrors)} in 10 s`);
  const more = lines.splice(TROUBLES_SHOWN_MAX).length;
  if (more) lines.push(`and ${more} more`);
  $('#verdict').className = lines.length ? 'bad' : 'good';
  $('#verdict').textContent = lines.length ? `Trouble: ${lines.join(' · ')}` : 'All is well';
}

function draw(fleet) {
  const { nodes } = fleet;
  const now = sample(nodes, performance.now());
  const { stale_writes_refused, seal_failures, ...errors } = now.totals;
  const counts = Object.entries(errors).map(([code, count]) => `${number(count)} ${code}`);
  drawChart('goodput', 'goodput', 'late answers included');
  drawChart('errors', 'errorRate', counts.join(', '));
  drawChart('first-token', 'firstTokenMs', 'of requests that got one');
  drawChart('quarantined', 'quarantined', `${number(fleet.tickets)} tickets wait for proof`);
  const refused = `${number(stale_writes_refused)} in all, ${seal_failures} seals broken`;
  drawChart('refused', 'refusedRate', refused);
  drawTroubles(fleet.troubles, now);
  logEvents(nodes, now);
  drawModels(fleet.models);
  drawNodes(nodes);
  $('#table').textContent = fleet.table.join('\n');
  drawQuarantine(fleet);
  $('#summary').textContent = [
    `${nodes.filter(node => node.health === 'ready').length} of ${nodes.length} nodes ready`,
    `${number(sum(nodes, node => node.streams))} streams`,
    `${number(now.tokenRate)} tokens/s`,
    ...(Number.isNaN(now.hitRate) ? [] : [`${Math.round(100 * now.hitRate)}% cache hits`]),
  ].join(' · ');
  $('form').dataset.fake = fleet.fake;
  if (fleet.fake) $('#ending').textContent ||= 'The model is a fake, so its words are too.';
  $('#no-faults').hidden = fleet.faults;
  $('fieldset').disabled = !fleet.faults;
  $('#load').textContent = fleet.load
    ? `${fleet.load * 100}% of peak traffic, for ten minutes.`
    : 'Begin here: faults need traffic to meet.';
}

// A hidden tab asks for nothing, and a large or slow fleet is asked less often.
async function watch() {
  const began = performance.now();
  try {
    if (!document.hidden) {
      const fleet = await (await fetch('fleet')).json();
      if (fleet.error) throw failure(fleet.error);
      draw(fleet);
      document.body.className = '';
    }
  } catch (error) {
    document.body.className = 'lost';
    $('#summary').textContent = `No word from baton up: ${error.message}`;
  }
  setTimeout(watch, Math.max(POLL_MS, 2 * (performance.now() - began)));
}

const actions = {
  'add-load': () => 'load/add',
  'stop-load': () => 'load/stop',
  'hold-writes': () => 'fault/hold-writes',
  'stall-copies': () => 'fault/stall-copies',
  kill: () => `kill/${picked}`,
};
for (const [id, path] of Object.entries(actions)) {
  $(`#${id}`).onclick = async () => {
    marks.push(performance.now());
    $('#complaint').textContent = await post(path()).then(
      () => '',
      error => error.message,
    );
  };
}

$('form').onsubmit = chat;
watch();
