"""When a connection may get less than a promise's first words say. Each case rests on one of `grounds`.

A method that is named for a known issue returns that issue's ground if the case is one of it.
"""
from types import SimpleNamespace
from typing import TYPE_CHECKING

import grounds
import sampler
from grounds import Ground
from model import WIDTH
from table import SETTLE

if TYPE_CHECKING:
    from judge import Judge


class Excuses:
    def __init__(self, judge: "Judge") -> None:
        self.judge, self.fleet, self.table = judge, judge.fleet, judge.table

    # Known issues

    def lost_with_its_zone(self, c: SimpleNamespace) -> Ground | bool:
        """A backup serves only a lone reader that resumes from an event which it had before the loss."""
        def has_backup(loss: SimpleNamespace) -> bool:
            readers = [o for o in self.judge.twins(c) if o.status == 200 and o.sent < loss.start]
            has_company = any(a is not b and a.sent <= b.sent < a.over for a in readers for b in readers)
            return self.fleet.backups and bool(c.after) and not has_company and not self.read_on(c, loss)

        losses = [loss for loss in self.zones_that_held(c) if loss.how in ("kill", "power") or c.sent < loss.end + SETTLE]
        return not all(map(has_backup, losses)) and grounds.LOST_WITH_ITS_ZONE

    def two_ends(self, c: SimpleNamespace) -> Ground | bool:
        return self.fleet.backups and any(self.read_on(c, loss) for loss in self.zones_that_held(c)) and grounds.TWO_ENDS

    def read_on(self, c: SimpleNamespace, loss: SimpleNamespace) -> int:
        """How many tokens of this answer came from that zone once it was lost."""
        inside = [o for o in self.judge.twins(c) if self.fleet.zones[o.gateway] == loss.zone and loss.how not in ("kill", "power")]
        return sum(len(event[2]) for o in inside for event in o.texts if event[0] > loss.start) // WIDTH

    def zones_that_held(self, c: SimpleNamespace) -> list[SimpleNamespace]:
        """The losses of zones that had both the gateway and the decode of this sampled answer. With no token, any decode may have been its own."""
        def held(loss: SimpleNamespace, o: SimpleNamespace) -> bool:
            before = [event for event in o.texts if event[0] < loss.start][-1:] or o.texts[:1]
            makers = [self.fleet.machines.get(str(sampler.maker(sampler.token_of(event[2][-WIDTH:]) or 0))) for event in before]
            return o.sent < loss.end and o.how != "refused" and o.status in (0, 200) and all(self.fleet.zones.get(node) == loss.zone for node in [o.gateway, *makers])

        return [loss for loss in self.judge.of["zone"] if self.fleet.sampled and loss.start < c.over and any(held(loss, o) for o in self.judge.twins(c))]
