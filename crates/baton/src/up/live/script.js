// Everything from the fleet enters the page as text, never as markup.

const POLL_MS = 500;
const HISTORY_MS = 60_000;
// Rates and percentiles are taken over this long, or a quiet fleet's would only jump about.
const WINDOW_MS = 3_000;
const CROWD = 24;
const STATES = ['quarantined', 'receiving', 'pinned', 'live', 'cached', 'free'];
const WORK = { gateway: 'requests', prefill: 'prompts', decode: 'streams' };

const $ = selector => document.querySelector(selector);
const sum = (items, figure) => items.reduce((total, item) => total + (figure(item) ?? 0), 0);
const number = value => Number.isFinite(value) ? Math.round(value).toLocaleString('en') : '–';

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

async function post(path, options) {
  const response = await fetch(path, { method: 'POST', ...options });
  if (response.status === 401) $('#key').hidden = false;
  if (!response.ok) throw failure((await response.json()).error);
  return response;
}

const failure = ({ code, message }) => new Error(code ? `${code}: ${message}` : message);

// The fleet

const samples = [];
const marks = [];
const lastSeen = new Map();
const tiles = new Map();
let nodes = [];
let picked;

// What the counters have gained since each node was last seen. One that fell has restarted.
function sample(at) {
  const gains = { at, since: samples.at(-1)?.at ?? at, firstTokens: {} };
  const gained = figure => sum(nodes.filter(node => !node.error), node => {
    const [now, before] = [node, lastSeen.get(node.name) ?? node].map(it => figure(it) ?? 0);
    return now >= before ? now - before : now;
  });
  gains.complete = gained(node => node.outcomes.ok);
  gains.busy = gained(node => node.outcomes.busy);
  gains.tokens = gained(node => node.tokens);
  gains.refused = gained(node => node.stale_writes_refused);
  // Carried on from the last sample, so that they outlive a node that restarts.
  for (const name of ['stale_writes_refused', 'seal_failures']) {
    const figure = node => node[name];
    gains[name] = samples.length ? samples.at(-1)[name] + gained(figure) : sum(nodes, figure);
  }
  for (const bound of new Set(nodes.flatMap(node => Object.keys(node.first_tokens)))) {
    gains.firstTokens[bound] = gained(node => node.first_tokens[bound]);
  }
  nodes.filter(node => !node.error).forEach(node => lastSeen.set(node.name, node));

  samples.push(gains);
  while (samples[0].at < at - HISTORY_MS) samples.shift();
  const recent = samples.filter(it => it.at > at - WINDOW_MS);
  const rate = figure => sum(recent, it => it[figure]) * 1000 / (at - recent[0].since);
  return Object.assign(gains, {
    goodput: rate('complete'), busyRate: rate('busy'), tokenRate: rate('tokens'),
    firstTokenMs: p99(recent) * 1000,
    quarantined: sum(nodes, node => node.pages.quarantined),
  });
}

// As Prometheus would: by a straight line through the bucket that it falls in.
function p99(recent) {
  const count = bound => sum(recent, it => it.firstTokens[bound]);
  const wanted = 0.99 * count('+Inf');
  if (!wanted) return NaN;
  const bounds = Object.keys(recent.at(-1).firstTokens).filter(bound => bound !== '+Inf');
  let [low, below] = [0, 0];
  for (const bound of bounds.sort((one, other) => one - other)) {
    if (count(bound) >= wanted) return low + (bound - low) * (wanted - below) / (count(bound) - below);
    [low, below] = [+bound, count(bound)];
  }
  return low;
}

function drawChart(id, figure, headline, note = '') {
  const canvas = $(`#${id} canvas`), pen = canvas.getContext('2d');
  const [width, height] = [canvas.clientWidth, canvas.clientHeight];
  [canvas.width, canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
  pen.scale(devicePixelRatio, devicePixelRatio);
  const known = samples.filter(it => Number.isFinite(it[figure]));
  const peak = Math.max(0, ...known.map(it => it[figure]));
  const x = at => width * (1 - (samples.at(-1).at - at) / HISTORY_MS);
  const y = value => height - 1 - (height - 6) * value / (peak || 1);

  pen.fillStyle = '#8883';
  pen.fillRect(0, height - 1, width, 1);
  marks.forEach(at => pen.fillRect(x(at), 0, 1, height));
  pen.fillStyle = pen.strokeStyle = getComputedStyle(canvas).color;
  // A line breaks where nothing was measured.
  const stretches = [];
  known.forEach((it, index) => it.since === known[index - 1]?.at ? stretches.at(-1).push(it) : stretches.push([it]));
  for (const stretch of stretches) {
    const line = new Path2D();
    stretch.forEach(it => line.lineTo(x(it.at), y(it[figure])));
    Object.assign(pen, { globalAlpha: 1, lineWidth: 1.6, lineJoin: 'round' }).stroke(line);
    [stretch.at(-1), stretch[0]].forEach(it => line.lineTo(x(it.at), height));
    Object.assign(pen, { globalAlpha: 0.12 }).fill(line);
  }
  $(`#${id} b`).textContent = number(headline);
  $(`#${id} small`).textContent = `peak ${number(peak)}${note}`;
}

function describe(node) {
  const pages = STATES.filter(state => state in node.pages).map(it => `${number(node.pages[it])} ${it}`);
  const figures = node.error ?? [`${node.work} ${WORK[node.role]}`, ...pages].join(', ');
  return `${node.name} is ${node.health}: ${figures}`;
}

// Tiles are kept, so that a redraw loses neither a click nor the focus.
function drawNode(node) {
  if (!tiles.has(node.name)) {
    const parts = [element('span', 'name', node.name), element('span', 'quiet'), element('span', 'pool')];
    tiles.set(node.name, $(`#${node.role}`).appendChild(element('button', '', ...parts)));
    tiles.get(node.name).onclick = () => { picked = node.name; drawNodes(); };
  }
  const tile = tiles.get(node.name), [, work, pool] = tile.children;
  Object.assign(tile, { className: `node ${node.health}`, title: describe(node), ariaPressed: node.name === picked });
  work.textContent = node.health === 'ready' ? number(node.work) : node.health;
  pool.replaceChildren(...STATES.filter(state => node.pages[state]).map(state => {
    const part = element('i', state);
    part.style.flexGrow = node.pages[state];
    return part;
  }));
}

function drawNodes() {
  const chosen = nodes.find(node => node.name === picked) ?? nodes.at(-1);
  picked = chosen.name;
  nodes.forEach(drawNode);
  for (const role in WORK) {
    const ours = nodes.filter(node => node.role === role);
    $(`#${role}`).classList.toggle('crowd', ours.length > CROWD);
    const states = STATES.filter(state => ours.some(node => state in node.pages)).reverse();
    const total = state => element('span', state, `${number(sum(ours, it => it.pages[state]))} ${state}`);
    $(`#${role}-pages`)?.replaceChildren(...states.map(total));
  }
  $('#detail').textContent = describe(chosen);
  $('#kill').textContent = `Kill ${picked}`;
}

function drawQuarantine({ quarantine, tickets }) {
  const row = ({ node, page_count, age_ms, cause, waiting_for }) => {
    const cells = [node, number(page_count), `${(age_ms / 1000).toFixed(1)} s`, cause, waiting_for];
    return element('tr', '', ...cells.map(cell => element('td', '', cell)));
  };
  $('#held tbody').replaceChildren(...quarantine.map(row));
  const more = tickets - quarantine.length;
  $('#held p').textContent = !tickets ? 'None are. A page waits here until there is proof that no write can land on it.'
    : more ? `and ${number(more)} younger tickets` : '';
}

function draw(fleet) {
  ({ nodes } = fleet);
  const now = sample(performance.now());
  drawChart('goodput', 'goodput', now.goodput, ', late ones included');
  drawChart('first-token', 'firstTokenMs', now.firstTokenMs, ' in the last minute');
  drawChart('quarantined', 'quarantined', now.quarantined, ' in the last minute');
  drawChart('refused', 'refused', now.stale_writes_refused, ` at once, ${now.seal_failures} seals broken`);
  drawNodes();
  drawQuarantine(fleet);
  $('#summary').textContent = [
    `${nodes.filter(node => node.health === 'ready').length} of ${nodes.length} nodes ready`,
    `${number(sum(nodes, node => node.role === 'decode' ? node.work : 0))} streams`,
    `${number(now.tokenRate)} tokens/s`,
    `${number(now.busyRate)} busy/s`,
  ].join(' · ');
  $('#no-faults').hidden = fleet.faults;
  $('fieldset').disabled = !fleet.faults;
  $('#load').textContent = fleet.load ? `${fleet.load * 100}% of peak traffic, for ten minutes.` : 'Begin here: faults need traffic to meet.';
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

// The buttons

const actions = {
  'add-load': () => 'load/add',
  'stop-load': () => 'load/stop',
  'hold-writes': () => 'fault/hold-writes',
  'stall-copies': () => 'fault/stall-copies',
  'kill': () => `kill/${picked}`,
};
for (const [id, path] of Object.entries(actions)) {
  $(`#${id}`).onclick = async () => {
    marks.push(performance.now());
    $('#complaint').textContent = await post(path()).then(() => '', error => error.message);
  };
}

// The chat box

async function* events(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = '', read; !(read = await reader.read()).done;) {
    const lines = (rest + read.value).split('\n');
    rest = lines.pop();
    yield* lines.filter(line => line.startsWith('data: {')).map(line => JSON.parse(line.slice(6)));
  }
}

async function stream(response) {
  for await (const { error, choices } of events(response)) {
    if (error) throw failure(error);
    $('#answer').append(choices[0].delta.content ?? '');
    $('#answer').scrollTop = $('#answer').scrollHeight;
    if (choices[0].finish_reason) return `finished: ${choices[0].finish_reason}`;
  }
  throw new Error('the connection broke');
}

$('form').onsubmit = async submission => {
  submission.preventDefault();
  let id = `chat-${crypto.randomUUID().slice(0, 8)}`;
  const headers = { 'Content-Type': 'application/json', 'X-Request-Id': id };
  if ($('#key').value) headers.Authorization = `Bearer ${$('#key').value}`;
  const messages = [{ role: 'user', content: $('#prompt').value }];
  const body = JSON.stringify({ model: 'baton-fake', messages, stream: true, max_tokens: 500, ignore_eos: true });
  const show = (state, isOpen) => {
    $('#ending').textContent = `${id} · ${state}`;
    [$('#send').disabled, $('#stop').disabled] = [isOpen, !isOpen];
  };
  // The cancel route, and not a hang-up, so that the gateway's own last word is seen.
  $('#stop').onclick = () => post(`v1/requests/${id}/cancel`, { headers }).catch(error => show(error.message, true));
  $('#answer').replaceChildren();
  show('waiting', true);
  try {
    const response = await post('v1/chat/completions', { headers, body });
    id = response.headers.get('X-Request-Id');
    show('streaming', true);
    show(await stream(response), false);
  } catch (error) {
    show(error.message, false);
  }
};

watch();
