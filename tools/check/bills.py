"""Judges the usage log: its connections must pair off with the clients', and `baton usage` must sum it by the documented rule."""
import itertools
import math
from collections import Counter, defaultdict
from types import SimpleNamespace

import grounds
from model import WIDTH

PERIOD = 10  # The most that may pass between two lines, and so the most that a killed gateway may lose.
UNREAD = 25  # How many tokens may be written after a client that was reading has hung up.
HELD_BACK = 2  # How many tokens a `stop` string may hold back.
SUMS = ("requests", "prompt_tokens", "cached_tokens", "answer_tokens", "replayed_tokens")


def pair_off(these, those, fits):
    """Gives as many of `these` as possible one of `those` each. Returns their indices, keyed by those of their partners."""
    partners = {}

    def place(i, tried):
        for j in range(len(those)):
            if j not in tried and fits(these[i], those[j]):
                tried.add(j)
                if j not in partners or place(partners[j], tried):
                    partners[j] = i
                    return True

    for i in range(len(these)):
        place(i, set())
    return partners


class Bills:
    """`entries` has the last line of each connection in the log, with all of them as its `lines`. `pairs` has those that are surely one client's."""

    def __init__(self, judge):
        self.judge, self.check, self.pairs, by_connection = judge, judge.check, [], defaultdict(list)
        self.unnamed = [c for c in judge.conns if not c.id and not c.head]
        for line in judge.of["line"]:
            by_connection[line.connection].append(line)
        self.entries, groups = [], defaultdict(lambda: ([], []))
        for lines in by_connection.values():
            lines.sort(key=lambda line: (line.answer_tokens, line.event == "end", line.at))
            entry = lines[-1]
            entry.lines = lines
            self.entries.append(entry)
            if getattr(entry, "outcome", None) == "gateway_lost":
                self.for_a_lost_gateway(entry)
            else:
                groups[entry.gateway, entry.tenant, entry.id][1].append(entry)
            self.cadence(entry)
        for c in judge.conns:
            groups[c.gateway, *c.key][0].append(c)
        self.unrecorded = [rule.at for rule in judge.of["rule"] if rule.status == 200]
        for conns, entries in groups.values():
            self.compare(conns, entries)
        self.names_of_answers()
        self.sums(judge.of["bill"][0])
        judge.figures["lines of usage"], judge.figures["torn lines"] = len(judge.of["line"]), judge.of["bill"][0].torn

    def killed_at(self, c):
        """When its gateway last ran, if it was killed before it could log this connection's end."""
        life = next((life for life in self.judge.lives[c.gateway] if life.how == "killed" and life.start <= (c.head or c.over) and c.sent <= life.end), None)
        if not life:
            return math.inf
        frozen = [f.start for f in self.judge.near(life.end, life.end, 0.5) if f.kind == "freeze" and c.gateway in f.nodes]
        at = min([life.end, *frozen])
        return at if at < c.over + PERIOD else math.inf

    @staticmethod
    def received(c, until=math.inf):
        """The place in its answer that a client had reached by then, in tokens."""
        if "finish" in c.kinds and c.over <= until:
            return c.answer.tokens
        return (c.start + sum(len(event[2]) for event in c.texts if event[0] <= until)) // WIDTH

    def fits(self, c, entry):
        (start, end), slack = entry.spans[0], HELD_BACK * bool(c.answer.stops)
        facts = (c.model, "batch" if c.is_batch else "interactive", c.answer.prompt_tokens, end - start)
        if facts != (entry.model, entry.kind, entry.prompt_tokens, entry.answer_tokens) or abs(start - c.start // WIDTH) > slack:
            return False
        if c.status not in (0, 200) or entry.lines[0].at < c.sent - 0.05 or any(event[4] != entry.cached_tokens for event in c.events if event[1] == "usage"):
            return False
        got, has_read_all = self.received(c), c.is_done or c.code
        if entry.event != "end":
            killed = self.killed_at(c)
            return (killed < math.inf or not c.head) and self.received(c, killed - PERIOD) - slack <= end <= (got + slack if has_read_all else c.answer.limit)
        if has_read_all:
            return entry.outcome == (c.code or "ok") and 0 <= end - got <= slack * (not c.is_done)
        return got <= end <= self.written_at_most(c)

    def written_at_most(self, c: SimpleNamespace) -> int:
        """The furthest place in its answer that can have been written to a client, which may have hung up before it had read that."""
        judge, got = self.judge, self.received(c)
        is_in_step = (c.texts and not c.paused and len(judge.by_id[c.key]) == 1 and judge.fleet.profile != "instant"
                      and not judge.near(c.end, c.end + 1, 3) and not judge.is_stalled(c.end - 1, c.end + 1))
        return got if not grounds.UNREAD_TOKENS else got + UNREAD if is_in_step else c.answer.limit

    def for_a_lost_gateway(self, entry: SimpleNamespace) -> None:
        """U2. A line that one gateway writes for another bills only what had been written to some client."""
        def most(c: SimpleNamespace) -> int:
            has_read_all = c.is_done or c.code or c.how == "broken" and not c.paused and not self.judge.is_stalled(c.end - 1, c.end + 1)
            return self.received(c) + HELD_BACK * bool(c.answer.stops) if has_read_all else self.written_at_most(c)

        conns = self.judge.by_id.get((entry.tenant, entry.id)) or [c for c in self.unnamed if c.tenant == entry.tenant]
        start, end = entry.spans[0]
        is_right = start == end and any(c.sent < entry.at and end <= most(c) for c in conns)
        self.check("U2", is_right, entry.at, lambda: f"{entry.id} is billed up to {entry.spans}: {[(self.judge.name(c), self.received(c)) for c in conns[:5]]}")

    def compare(self, conns, entries):
        """U1, U2 and U3, for one request at one gateway."""
        name = self.judge.name
        show = lambda entry: {key: value for key, value in vars(entry).items() if key not in ("lines", "type", "v", "time")}
        owed = [c for c in conns if c.status == 200 and self.received(c, self.killed_at(c) - PERIOD) > c.start // WIDTH + HELD_BACK * bool(c.after and c.answer.stops)]
        placed = set(pair_off(owed, entries, self.fits).values())
        for i, c in enumerate(owed):
            self.check("U1" if self.killed_at(c) == math.inf else "U3", i in placed, c.over,
                       lambda: f"{name(c)} got tokens {c.start // WIDTH} to {self.received(c)}, and the log has {list(map(show, entries))}")
        partners = pair_off(entries, conns, lambda entry, c: self.fits(c, entry))
        self.pairs += [(conns[j], entries[i]) for j, i in partners.items() if sum(self.fits(c, entries[i]) for c in conns) == 1]
        for i, entry in enumerate(entries):
            # A client that hangs up early never learns the ID that was made up for it.
            is_right = i in partners.values() or not conns and (
                any((c.gateway, c.tenant) == (entry.gateway, entry.tenant) and self.fits(c, entry) for c in self.unnamed)
                or entry.answer_tokens <= 2 and any(abs(at - entry.at) < 1 for at in self.unrecorded))
            self.check("U2", is_right, entry.at, lambda: f"no client got {show(entry)}: {[(name(c), self.received(c)) for c in conns]}")

    def cadence(self, entry):
        events = [line.event for line in entry.lines]
        self.check("U7", events[0] == "first" and set(events[1:-1]) <= {"progress"}, entry.at, lambda: f"{entry.connection} has the lines {events}")
        for a, b in itertools.pairwise(line.at for line in entry.lines):
            if b - a > PERIOD / 2 and not self.judge.is_away(entry.gateway, a, b):
                self.judge.in_time("U7", a + PERIOD - 1, a + PERIOD, b, lambda: f"{entry.connection} had no line for {b - a:.3f} s")

    def names_of_answers(self):
        """U4. An answer with two names is billed twice, and two with one name are billed once."""
        by_id, by_answer = defaultdict(list), defaultdict(set)
        for entry in sorted(self.entries, key=lambda entry: entry.lines[0].at):
            by_id[entry.tenant, entry.id, entry.model, entry.prompt_tokens].append(entry)
            by_answer[entry.tenant, entry.answer].add((entry.id, entry.model, entry.prompt_tokens))
        for (_, answer), requests in by_answer.items():
            self.check("U4", len(requests) == 1, 0, lambda: f"{requests} share the answer {answer}")
        for a, b in (pair for entries in by_id.values() for pair in itertools.pairwise(entries)):
            if b.spans[0][0] or not self.judge.samples.is_free((b.tenant, b.id), a.lines[0].at, b.lines[0].at):
                self.check("U4", a.answer == b.answer, b.lines[0].at,
                           lambda: f"{a.id} is billed twice: as {a.answer} {a.spans} at {a.gateway} until {a.at:.3f}, and as {b.answer} {b.spans} at {b.gateway}")

    def sums(self, bill):
        """U5. Attempts may find different parts of a prompt cached, and any one of them may count."""
        answers, wanted, cached = defaultdict(list), defaultdict(Counter), defaultdict(list)
        joined, latest = {}, {}
        for entry in sorted(self.entries, key=lambda entry: entry.lines[0].at):
            name, request = (entry.tenant, entry.answer), (entry.tenant, entry.id, entry.prompt_tokens)
            # An answer that begins with a resume belongs to its ID's last one.
            latest[request] = joined.setdefault(name, latest.get(request, name) if entry.spans[0][0] else name)
            answers[latest[request]].append(entry)
        for entries in answers.values():
            first, written = min(entries, key=lambda entry: entry.lines[0].at), sum(entry.answer_tokens for entry in entries)
            distinct = len({token for entry in entries for token in range(*entry.spans[0])})
            # A resume proves the tokens before it, though a kill has lost their line.
            proven = max(entry.spans[0][1] for entry in entries) - distinct
            wanted[first.tenant, first.model, first.kind].update(requests=1, prompt_tokens=first.prompt_tokens, answer_tokens=written + proven, replayed_tokens=written - distinct)
            cached[first.tenant, first.model, first.kind].append([entry.cached_tokens for entry in entries])
        whole, parts = defaultdict(Counter), defaultdict(Counter)
        for totals, rows in ((whole, bill.rows), (parts, itertools.chain(*bill.periods))):
            for row in rows:
                totals[row["tenant"], row["model"], row["class"]].update({name: row[name] for name in SUMS})
        self.check("U5", not bill.errors, 0, lambda: f"baton usage failed: {bill.errors[0]}")
        for key in {*wanted, *whole}:
            self.check("U5", all(whole[key][name] == wanted[key][name] for name in SUMS if name != "cached_tokens"), 0, lambda: f"{key} is billed {whole[key]}, not {wanted[key]}")
            least, most = (sum(map(pick, cached[key])) for pick in (min, max))
            self.check("U5", least <= whole[key]["cached_tokens"] <= most, 0, lambda: f"{key} is billed {whole[key]}, with {least} to {most} cached")
            self.check("U5", whole[key] == parts[key], 0, lambda: f"{key} is billed {whole[key]} in all, but {parts[key]} in two periods")
        self.check("T5", not bill.leaks, 0, lambda: f"the usage log has {bill.leaks[0]}")
