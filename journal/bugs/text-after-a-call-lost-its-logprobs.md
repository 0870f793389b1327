# Text after a call lost its log-probabilities

**How it showed.** In an independent check of clients' SDKs, a response's text after a call had none. Text whose last token had waited for `stop` listed `<|im_end|>` as its own.

**Cause.** Every token parsed so far went to the next piece, which was taken for the latest text. But the parser holds text back.

**Fix.** The parser says where in the answer each byte of content was, and `TokenSpans` finds the tokens there. Searching the answer for the piece's text would have been shorter, and wrong for text that repeats.

**Test.** `text_that_had_to_wait_has_its_own_logprobs_in_a_response`.

**Cost.** Four bytes for each token of an answer with log-probabilities.
