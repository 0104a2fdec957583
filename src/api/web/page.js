// Asks the API about once a second, and draws what it says. The page changes nothing.
import {drawPauses, drawSavings, drawUplinks} from './charts.js';
import {drawCordons, drawEvents, drawMoving, drawRoll, drawSlowed, drawStayed} from './lists.js';
import {drawMap} from './map.js';
import {byId, bytes, count, element, percent, rate, share, time} from './parts.js';

const MOST_ROWS = 200;
const MOST_SLOW_HOSTS = 5;
const TASKS = {MOVE_GUESTS: 'Move of', RETURN_GUESTS: 'Return to', STAGE_PAGES: 'Staging of'};
const TONES = {committed: 'entering', moving: 'leaving', waiting: 'idle', aborted: 'bad', refused: 'bad'};

let report = null;  // of the drain on show

async function get(path) {
  const reply = await fetch(path, {redirect: 'manual', signal: AbortSignal.timeout(10000)});
  if (reply.type === 'opaqueredirect') location.reload();  // and so to the new coordinator
  const body = await reply.json();
  if (!reply.ok) throw new Error(body.error);
  return body;
}

const isStaging = drain => drain.kind === 'STAGE_PAGES';
const readyState = ({guests, staged_guests, shortfalls}) =>
    shortfalls.length ? `${staged_guests}/${guests} staged` : 'staged';
const stateOf = drain =>
    isStaging(drain) && drain.staged.ready && drain.state !== 'CANCELLING' ? readyState(drain.staged) :
    drain.staged?.expired ? 'expired' :
    (drain.state === 'FINISHED' ? drain.result : drain.state).toLowerCase();

function drawHealth(status) {
  const item = (good, text) => element('li', good ? 'entering' : 'bad', text);
  const census = (items, isGood, noun) => item(
      items.every(isGood), `${count(items.filter(isGood).length)} of ${count(items.length)} ${noun}`);
  const guests = Object.values(status.guests).reduce((a, b) => a + b, 0);
  const short = status.images.under_replicated;
  const disputes = status.disputes.length;
  const unmanaged = status.hosts.flatMap(host => host.unmanaged_guests).length;
  const warning = (number, noun) => number ? [item(false, `${count(number)} ${noun}`)] : [];
  const down = ['stopped', 'failed', 'paused', 'unknown', 'unreadable'].some(state => status.guests[state]);
  byId('health').replaceChildren(
      ...(disputes ? [item(false, `WRONG STORE, say ${count(disputes)} hosts`)] : []),
      ...(status.broken_promise ? [item(false, 'BROKEN PROMISE: see gangway status')] : []),
      ...warning(status.doubled_guests.length, 'guests run twice'),
      ...warning(status.unreadable_records.length, 'unreadable records'),
      ...warning(unmanaged, 'unmanaged guests'),
      census(status.store, member => member.healthy, 'store members'),
      census(status.hosts, host => host.live, 'hosts'),
      ...status.hosts.filter(host => host.slow).slice(0, MOST_SLOW_HOSTS).map(
          host => element('li', 'leaving', `${host.name}: slow ${host.slow}`)),
      item(!down, `${count(status.guests.running ?? 0)} of ${count(guests)} guests running`),
      ...(short === 0 && status.images.images ? [item(true, `${count(status.images.images)} images saved`)] : []),
      ...warning(short, 'images short of copies'));
}

function drawChoice(drains, chosen) {
  const choice = byId('choice');
  choice.hidden = drains.length < 2;
  if (document.activeElement === choice) return;
  choice.replaceChildren(...[...drains].reverse().map(drain => new Option(
      `${drain.id}: ${drain.places.join(', ')} (${stateOf(drain)})`, drain.id, false, drain === chosen)));
}

function drawVerdict(drain) {
  const finished = drain.state === 'FINISHED';
  const verdict = byId('verdict');
  if (isStaging(drain) && (finished || drain.staged.ready)) {
    verdict.className = 'idle';
    verdict.textContent = finished ? `Erased: ${stateOf(drain)}` :
        `No guest has moved. Kept until ${new Date(drain.staged.expires_unix_ms).toLocaleString()}`;
    return;
  }
  if (finished && drain.kind !== 'EMPTY_PLACES') {
    const arrived = drain.result === 'DRAINED' &&
        drain.gone.length + drain.moves.lost + drain.moves.unknown === 0;
    verdict.className = arrived ? 'idle' : 'bad';
    verdict.textContent = arrived ? 'All have arrived' : 'Not all have arrived';
    return;
  }
  verdict.className = !finished ? 'leaving' : drain.safe_to_switch_off ? 'entering' : 'bad';
  verdict.textContent =
      drain.safe_to_switch_off ? 'Safe to switch off' :
      finished ? `Not safe to switch off: ${drain.not_safe_because}` :
      drain.waiting_for ? `Waiting for ${drain.waiting_for}` :
      drain.state === 'RUNNING' ? `About ${time(Math.ceil(drain.seconds_left))} left` : stateOf(drain);
}

// "Safe" is true only of the moment at which it was said, so it does not stay without an answer.
function withdrawVerdict() {
  if (byId('verdict').className !== 'entering') return;
  byId('verdict').className = 'bad';
  byId('verdict').textContent = 'Not known to be safe: waiting for the coordinator';
}

function drawSummary(drain) {
  const {moves, savings, staged} = drain;
  const finished = drain.state === 'FINISHED';
  const slow = drain.slow_hosts.map(host => `${host.name} (${host.slow}${host.recovered ? ', for a while' : ''})`);
  byId('title').textContent = `${TASKS[drain.kind] ?? (finished ? 'Drain of' : 'Draining')} ${drain.places.join(', ')}`;
  byId('subtitle').textContent = `${drain.id}, started by ${drain.started_by} on ` +
      `${new Date(drain.started_unix_ms).toLocaleString()}, with a cap of ${rate(drain.cap_bits_per_second)}` +
      ('max_slowdown' in drain ? ` and slowdown up to ${percent(drain.max_slowdown)}` : '') +
      (drain.reason ? `. Reason: ${drain.reason}` : '') + (drain.misses_deadline ? '. It MISSES its deadline' : '') +
      (slow.length ? `. Slow hosts: ${slow.join(', ')}` : '');

  drawVerdict(drain);

  const [all, ...parts] = isStaging(drain) ?
      [staged.guests, staged.staged_guests, staged.staging_guests, staged.shortfalls.length] :
      [moves.guests, moves.committed, moves.moving, moves.refused];
  parts.forEach((guests, i) => {
    byId('progress').children[i].style.width = share(guests, all);
  });
  const figures = isStaging(drain) ? {
    'Guests staged': `${count(staged.staged_guests)} of ${count(staged.guests)}`,
    'Time': time(staged.seconds),
    'Crossed the core': `${bytes(staged.pages.wire_bytes)} for ${bytes(staged.memory_bytes)}`,
    'Keeps changing': bytes(staged.changing_bytes),
  } : {
    'Guests moved': `${count(moves.committed)} of ${count(moves.guests)}`,
    'Moving': count(moves.moving),
    ...(moves.throttled > 0 && {'Throttled': count(moves.throttled)}),
    'Time': time(drain.elapsed_seconds),
    'Crossed the core': savings.open_bytes > 0 ? `${bytes(savings.wire_bytes)} so far` :
        `${bytes(savings.wire_bytes)} for ${bytes(savings.memory_bytes)}`,
    ...(staged && {'Staged before': bytes(staged.pages.wire_bytes)}),
    'Pause, median and p99': `${Math.round(drain.pause.p50_ms)}, ${Math.round(drain.pause.p99_ms)} ms`,
    ...(drain.worst_slowdown > 0 && {'Worst slowdown': percent(drain.worst_slowdown)}),
    'Redirected': count(moves.redirected),
    'Aborts': count(moves.aborted),
    'Pages resent': (drain.uncounted_racks.length ? 'at least ' : '') + count(drain.resent),
    ...(moves.restored + moves.rebooted > 0 && {'Restarts': count(moves.restored + moves.rebooted)}),
  };
  byId('figures').replaceChildren(...Object.entries(figures).map(([name, value]) =>
    element('div', '', element('dt', '', name), element('dd', '', value))));
}

// Those that need attention, and then the decided ones, latest first.
function rowsOf({drain, moves}) {
  const unmoved = (guest, outcome) => [guest.guest, guest.source, guest.destination, outcome,
    guest.destination ? time(guest.seconds) : '', '', '', guest.reason];
  return [
    ...drain.refusals.map(guest => unmoved(guest, 'refused')),
    ...drain.stragglers.map(guest => unmoved(guest, guest.destination ? 'moving' : 'waiting')),
    ...[...moves].reverse().map(({stats, ...move}) => [
      move.guest, move.source, move.destination, move.outcome.toLowerCase(),
      time((move.decided_unix_ms - move.opened_unix_ms) / 1000),
      bytes((stats?.pages ?? move.received)?.wire_bytes ?? 0),
      move.known_pause_us > 0 ? time(move.known_pause_us / 1e6) : '',
      move.reason || (stats?.throttle_reason ?? ''),
    ]),
  ];
}

function drawMoves() {
  const words = byId('filter').value.split(' ');
  const rows = rowsOf(report).filter(row => words.every(word => row.join(' ').includes(word)));
  byId('moves').replaceChildren(...rows.slice(0, MOST_ROWS).map(row =>
    element('tr', TONES[row[3]], ...row.map(cell => element('td', '', cell)))));
  byId('more').textContent = rows.length > MOST_ROWS ?
      `${count(rows.length - MOST_ROWS)} more. Filter to find them.` : '';
}

// As the commands choose: an open drain before one that has ended, and a trial last of all.
function latestOf(drains) {
  const real = drains.filter(drain => !drain.trial);
  const open = real.filter(drain => drain.state !== 'FINISHED');
  const moves = drain => !isStaging(drain);
  const followsAllDrains = staging => real.filter(moves).every(
      drain => drain.started_unix_ms + 1000 * drain.elapsed_seconds <= staging.started_unix_ms);
  return open.findLast(moves) ?? open.findLast(followsAllDrains) ?? real.findLast(moves) ?? drains.at(-1);
}

async function refresh() {
  const [status, {drains}, {rolls}, {events}] = await Promise.all(
      ['/v1/status', '/v1/drains', '/v1/rolls', '/v1/events?limit=50'].map(get));
  const chosen = drains.find(drain => `#${drain.id}` === location.hash) ?? latestOf(drains);
  document.body.className = chosen ? '' : 'no-drain';
  drawHealth(status);
  drawChoice(drains, chosen);
  drawMap(status, chosen && isStaging(chosen) ? undefined : chosen);
  drawRoll(rolls);
  drawStayed(chosen);
  drawMoving(chosen);
  drawCordons(status);
  drawEvents(events);
  if (!chosen) {
    byId('title').textContent = 'No drain yet';
    byId('subtitle').textContent = 'Start one with: gangway drain RACK';
    return;
  }
  if (report?.drain.id === chosen.id && report.drain.state === 'FINISHED') return drawVerdict(chosen);

  let history;
  [report, history] = await Promise.all(
      [get(`/v1/drains/${chosen.id}/report`), get(`/v1/drains/${chosen.id}/history`)]);
  drawSummary(report.drain);
  drawSlowed(report.slowed);
  drawUplinks(report.drain, history);
  drawSavings(report.drain.savings);
  drawPauses(report.drain, report.moves);
  drawMoves();
}

// Large replies take the coordinator's time, so the slower it answers, the less often it is asked.
async function keepFresh() {
  const began = performance.now();
  try {
    if (!document.hidden) await refresh();
    byId('trouble').hidden = true;
  } catch (error) {
    withdrawVerdict();
    byId('trouble').hidden = false;
    byId('trouble').textContent = `What you see may be out of date: ${error.message}`;
  }
  setTimeout(keepFresh, Math.min(5000, Math.max(1000, 10 * (performance.now() - began))));
}

byId('choice').onchange = event => {
  location.hash = event.target.value;
  event.target.blur();
};
byId('filter').oninput = drawMoves;
document.onvisibilitychange = withdrawVerdict;
keepFresh();
