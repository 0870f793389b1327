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

LOST_WITH_ITS_ZONE = Issue("sampled_answer_outlives_its_zone_by_default")
TWO_ENDS = Issue("Two connections with one ID get different ends of a sampled answer")
