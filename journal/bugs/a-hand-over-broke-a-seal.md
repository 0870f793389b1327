# A hand-over broke a seal that nobody had touched

**Found by** a tester.

**How it showed.** `baton_seal_failures_total` rose by 2 or 3, and a whole batch was lost. No answer was wrong.

**The cause.** A stream that has run past its cut hands off a full page under a short block's name. That was listed as full. By the time it was asked for, the name found a page that was really short.

**The fix.** A page is named together with how many slots the name stands for. Only one whose name is whole is listed, or saved to host memory.

**The test** is `a_full_page_that_was_handed_off_under_a_short_name_is_not_listed`.
