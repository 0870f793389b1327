# Half a key was valid at a start

**Found by** an independent check, and kept as a known issue. [Half a key was a key](half-a-key.md) has the earlier rounds.

**How it showed.** A gateway that started with `bank sk-`, left by a writer that had died, took `sk-` for a key.

**The cause.** A start took a last line with no newline if nobody had the file open, since people save files so. The two cannot be told apart.

**The fix.** A file of keys needs its last newline, and the error says so. A secret needs it too if it has under 20 characters.

**What was not chosen.** One rule for both files is plainer. But scripts often write a secret with no newline, and the start of a long secret opens nothing: nobody can guess it, and the node only fails to link.
The same length would not do for keys, since a cut line also loses its tenant's limits.

**The test.** `a_node_starts_with_half_a_line_only_if_that_is_a_secret_which_nobody_can_guess`, which cuts at every byte.

**The cost.** A file of keys that was saved with no last newline stops a gateway's start, until it has one.
