"""Prints each run's verdict as it comes, and then one verdict for each promise."""
import re
from collections import Counter, defaultdict
from pathlib import Path

from grounds import Ground
from probes.judge import TOPICS

PROMISES = Path(__file__).resolve().parents[2] / "docs/promises.md"
TOTALS = ("connections", "tokens", "cancels", "faults", "seconds", "void seconds")


def is_void(figures):
    return figures.get("void seconds", 0) > 0.05 * figures.get("seconds", 0)


class Report:
    def __init__(self, examples):
        self.examples, self.checked, self.void, self.totals = examples, Counter(), Counter(), Counter()
        self.known = Counter()
        self.broken, self.lies, self.failed, self.unproven = defaultdict(Counter), defaultdict(list), [], []

    def add(self, label, verdict):
        """Returns whether that run kept every promise."""
        state = "BROKE " + " ".join(sorted(verdict["broken"])) if verdict["broken"] else "kept" + ", but for known issues" * bool(verdict.get("known"))
        lines = [f"{label}: {state}" + " (over 5% of its seconds were void)" * is_void(verdict["figures"]),
                 "    " + ", ".join(f"{name} {value:,}" if isinstance(value, int) else f"{name} {value}" for name, value in verdict["figures"].items() if value)]
        for promise, cases in sorted(verdict["broken"].items()):
            self.broken[promise][label] = len(cases)
            lines += [f"    {promise} ({len(cases)}) {case}" for case in cases[:self.examples]]
        for issue, promises in verdict.get("known", {}).items():
            self.known.update(promises)
            lines.append(f"    known issue, {issue}: " + ", ".join(f"{promise} ({count})" for promise, count in promises.items()))
        print("\n".join(lines), flush=True)
        self.checked.update(verdict["checked"])
        self.void.update(verdict["void"])
        self.totals.update({name: verdict["figures"].get(name, 0) for name in TOTALS})
        for lie, is_caught in verdict["lies"].items():
            self.lies[lie] += [] if is_caught is None else [is_caught]
        return not verdict["broken"]

    def add_trial(self, label, has_passed):
        self.failed += [label] * (not has_passed)
        return has_passed

    def add_unproven(self, label, why):
        self.unproven.append(label)
        print(f"{label}: {why}", flush=True)

    def print_promises(self):
        listed = re.findall(r"^\| ([A-Z]\d+) \|", PROMISES.read_text(), re.MULTILINE)
        print()
        for promise in filter(self.checked.get, listed + sorted(set(self.checked) - set(listed))):
            where = ", ".join(f"{label} ({count})" for label, count in self.broken.get(promise, {}).items())
            print(f"{promise:9} {'BROKEN' if where else 'known' if self.known[promise] else 'kept':6} {self.checked[promise]:9,} checks" + f", {self.void[promise]} void" * bool(self.void[promise])
                  + f" ({TOPICS.get(promise)})" * (promise in TOPICS) + f": {where}" * bool(where))
        print("not checked:", " ".join(promise for promise in listed if not self.checked[promise]))
        print(", ".join(f"{value:,} {name}" for name, value in self.totals.items() if value))

    def conclude(self):
        """Returns the exit code."""
        if self.checked:
            self.print_promises()
        missed, untold = [lie for lie, caught in self.lies.items() if not all(caught)], [lie for lie, caught in self.lies.items() if not caught]
        if self.lies:
            print(f"{len(self.lies) - len(missed) - len(untold)} of {len(self.lies)} kinds of lie were always caught",
                  *(f"missed: {lie}" for lie in missed), *(f"no history had a place for: {lie}" for lie in untold), sep="\n    ")
        for ground in (ground for ground in Ground.ALL if not ground):
            print(f"docs/{ground.page} no longer has the words {ground.words!r}, so their excuse is off: delete it from grounds.py")
        if self.failed:
            print("failed:", *self.failed)
        unproven = self.unproven + ["the timings, since the control was late in over 5% of seconds"] * is_void(self.totals)
        if unproven:
            print("unproven:", *unproven)
        return 1 if self.broken or self.failed or missed else 2 if unproven else 0
