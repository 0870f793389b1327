// The last minute of the fleet's figures. Only the browser keeps it.

import { sum } from './common.js';

export const HISTORY_MS = 60_000;
// Rates and percentiles are taken over this long, or a quiet fleet's would only jump about.
const WINDOW_MS = 3_000;
// A burst of errors is trouble for this long, or it would be over before anyone looked.
const TROUBLE_MS = 10_000;

// The endings that are Baton's fault. The rest are a client's own doing, or `busy`.
const FAILURES = ['unavailable', 'integrity'];

export const samples = [];
const lastSeen = new Map();

// What a counter has gained since its node was last seen. One that fell has restarted.
function gain(node, figure) {
  const [now, before] = [node, lastSeen.get(node.name) ?? node].map(it => figure(it) ?? 0);
  return now >= before ? now - before : now;
}

export function sample(nodes, at) {
  const gains = { at, since: samples.at(-1)?.at ?? at, firstTokens: {}, failures: {}, totals: {} };
  const answering = nodes.filter(node => node.health !== 'down');
  const gained = figure => sum(answering, node => gain(node, figure));
  gains.complete = gained(node => node.outcomes.ok);
  gains.busy = gained(node => node.outcomes.busy);
  FAILURES.forEach(code => (gains.failures[code] = gained(node => node.outcomes[code])));
  gains.errors = gains.busy + sum(FAILURES, code => gains.failures[code]);
  gains.moved = gained(node => node.streams_moved);
  gains.tokens = gained(node => node.tokens);
  gains.prompted = gained(node => node.prompt_tokens);
  gains.cached = gained(node => node.cached_tokens);
  gains.refused = gained(node => node.stale_writes_refused);
  // Carried on from the last sample, so that they outlive a node that restarts.
  const total = (name, figure) =>
    (gains.totals[name] = samples.length
      ? samples.at(-1).totals[name] + gained(figure)
      : sum(nodes, figure));
  ['stale_writes_refused', 'seal_failures'].forEach(name => total(name, node => node[name]));
  ['busy', ...FAILURES].forEach(code => total(code, node => node.outcomes[code]));
  for (const bound of new Set(nodes.flatMap(node => Object.keys(node.first_tokens)))) {
    gains.firstTokens[bound] = gained(node => node.first_tokens[bound]);
  }
  answering.forEach(node => lastSeen.set(node.name, node));

  samples.push(gains);
  while (samples[0].at < at - HISTORY_MS) samples.shift();
  const recent = samples.filter(it => it.at > at - WINDOW_MS);
  const rate = figure => (sum(recent, it => it[figure]) * 1000) / (at - recent[0].since);
  return Object.assign(gains, {
    goodput: rate('complete'),
    errorRate: rate('errors'),
    lateErrors: sum(samples, it => (it.at > at - TROUBLE_MS ? it.errors : 0)),
    refusedRate: rate('refused'),
    tokenRate: rate('tokens'),
    hitRate: sum(samples, it => it.cached) / sum(samples, it => it.prompted),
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
    if (count(bound) >= wanted) {
      return low + ((bound - low) * (wanted - below)) / (count(bound) - below);
    }
    [low, below] = [+bound, count(bound)];
  }
  return low;
}
