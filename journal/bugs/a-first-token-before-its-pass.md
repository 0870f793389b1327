# A first token before its pass

Every request of the fake model pays for a pass over at least its last token. But a sidecar sends pages by name, and an early pull asks before the pass. So if an earlier request had left
the very same last page, that was sent at once, and decode could make a token before the pass had ended. The answer was right, and a pass too early.

A test said so when the workers were switched: 2,000 pages left at once, and not 1,999. That was first taken for a harmless difference, and the figure was changed. An independent check did not uphold it.

The fake engine's sidecar now keeps an ask's last page until its promise has ended.

`cargo test -p baton-sim --test worker a_long_cached_prefix`
