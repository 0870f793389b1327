// A log of what has changed between one look at the fleet and the next.

import { $, element, number } from './common.js';

const EVENTS_MAX = 200;
// A count that keeps rising stays one line, until it has rested for this long.
const REST_MS = 3_000;

const lastSeen = new Map();
const counts = new Map();

function log(kind, text) {
  const time = element('time', 'quiet', new Date().toLocaleTimeString('en-GB'));
  const line = element('li', kind, time, text);
  $('#events ol').prepend(line);
  $('#events ol').children[EVENTS_MAX]?.remove();
  return line;
}

function count(kind, what, gained, at) {
  if (!gained) return;
  const last = counts.get(what);
  const run = last?.at > at - REST_MS ? last : { line: log(kind, ''), total: 0 };
  counts.set(what, Object.assign(run, { at, total: run.total + gained }));
  run.line.lastChild.data = `${what}: ${number(run.total)}`;
}

function compare(before, node) {
  const { name, pid, health, stage } = node;
  if (pid && before.pid && pid !== before.pid) log('bad', `${name} ended, and has restarted`);
  else if (node.nic_restarts > before.nic_restarts && before.health !== 'down') {
    log('bad', `${name} replaced its NIC`);
  }
  if (health !== before.health) log(health === 'ready' ? 'good' : 'bad', `${name} is ${health}`);
  // The gateways' opinion of a node's stage counts only while it is ready.
  const isReady = health === 'ready';
  if (isReady && stage !== before.stage) log('note', `${name} changed role, to ${stage}`);
  return { ...node, pid: pid ?? before.pid, stage: isReady ? stage : before.stage };
}

export function logEvents(nodes, now) {
  nodes.forEach(node => lastSeen.set(node.name, compare(lastSeen.get(node.name) ?? node, node)));
  count('note', 'streams moved or tried again', now.moved, now.at);
  count('note', 'requests refused as busy', now.busy, now.at);
  for (const [code, gained] of Object.entries(now.failures)) {
    count('bad', `requests failed as ${code}`, gained, now.at);
  }
}
