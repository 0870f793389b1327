"""The words of the manual on which the judge's excuses rest.

An excuse applies only while its words are on their page. So one for a known issue goes with that issue's row, and what it covers is
reported as that issue, and never as kept.
"""
import functools
from pathlib import Path

DOCS = Path(__file__).resolve().parents[2] / "docs"


class Ground:
    ALL: list["Ground"] = []

    def __init__(self, page: str, words: str) -> None:
        self.page, self.words, self.is_stated = page, words, words in (DOCS / page).read_text()
        self.ALL.append(self)

    def __bool__(self) -> bool:
        return self.is_stated


Issue = functools.partial(Ground, "known-issues.md")

RECOVERING = Ground("promises.md", "Within 10 s after an overload or a fault, the fleet is itself again")
ELECTION = Ground("promises.md", "under 0.2 s of refusals")
LEASE_ENDS = Ground("promises.md", "After nine tenths of its lease, a silent gateway ends its streams")
NO_ROOM = Ground("promises.md", "If they have room, the other zones then serve")
DRAIN_ENDS = Ground("deploying.md", "Any still open or unread at the limit get `unavailable`")
UNREAD = Ground("gateway-limits.md", "closed after 60 s of silence, or of not reading")
WAITS_FOR_THE_TABLE = Ground("promises.md", "A stream waits 30 s for the table")
UNLOGGED = Ground("promises.md", "A retry under that ID is always an error")
DISCARDED = Ground("promises.md", "A new table knows no earlier ID")
VERSION_GONE = Ground("models.md", "An answer whose version has too few workers left ends with `unavailable`")
SLOW_TRANSFER = Ground("api.md", "that limit may be extended while the request's own prefill or transfer makes progress")
LIMIT_PAUSES = Ground("token-limits.md", "Streams pause until that is down to 105%")
RUNNING_GATEWAY = Ground("api.md", "P2 and P5 need a running gateway")
TOO_MANY_CANCELS = Ground("api.md", "A tenant gets `busy` for a cancel of an unknown ID")
UNREAD_TOKENS = Ground("usage-log.md", "A client that hangs up may not have read the last ones")
DRAIN_FENCE = Ground("safety.md", "no write, and no duplicate of one, is checked after the `End`")

REFUSED_BESIDE_RETRIES = Issue("a_long_prompt_is_admitted_while_the_clients_of_an_overload_still_retry")
PAUSED_BESIDE_RETRIES = Issue("no_stream_pauses_while_the_clients_of_an_overload_still_retry")
LOST_POWER = Issue("a_client_is_told_when_its_gateway_loses_power")
LOSSY_LINKS = Issue("lose 15% of their packets")
END_UNREPORTED = Issue("an_id_is_free_after_its_minute_though_its_gateway_could_not_report_its_end")
