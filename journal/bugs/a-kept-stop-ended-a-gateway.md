# A kept `stop` ended a gateway

**Found by** an independent check of the new fields, before any release had them.

**How it showed.** `include_stop_str_in_output` with `logprobs`, tools or `return_token_ids` aborted the gateway whenever `stop` matched.

**The cause.** The match was written as soon as it was seen, and was still counted as held back. An answer that is parsed hears of its end in a later call, which then subtracted the match from no text.

**The fix.** A match is held back until the end, whether or not it is kept.

**The test.** `a_kept_stop_is_written_once_though_the_end_comes_apart_from_it`.
