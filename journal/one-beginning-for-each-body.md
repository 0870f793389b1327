# One beginning for each ID and body

**The problem.** Eight bugs had two causes. [Each choice began by itself](bugs/choices-of-one-body-began-separately.md), and [each connection dressed the tokens in its own settings](bugs/replay-used-todays-settings.md).

**The rule.** The first token of any choice commits the body's beginning. A request takes its name, class, engine, adapter and limit. It must have its prompt, model and parsers, and is parsed again to get them.

## Who makes the choices agree

None of the others was built, so there are no numbers.

| Option | Why, or why not |
|---|---|
| One record for a body, with a log for each choice | It changes the stored format, every append and every snapshot, and 0.2.0's gateways could not read it |
| Later choices wait until the first choice's beginning is committed | It needs no new rules. But a short prompt waits for a long one, and the first choice's record can be forgotten while a later one's is kept |
| The table scans an ID's records at each first append | A client chooses how many those are |
| **The table indexes begun choices by ID and body, and rejects a first append under another name** | Chosen. An answer with one choice is never in the index |

With the table alone, all but one of a body's choices would lose and be prefilled again. So a gateway shares a beginning among its open choices as soon as one has a token. That also covers an unlogged body, and a table that still follows rules 3.

Choices are not sent to one set of weights before any has a token. That would spare a second prefill during a rolling update, but would need its own way out when that set is full or gone.

## What is stored

A model's name and its parsers are stored as four-byte digests, so a beginning has a fixed size. Parsers are told by the operator's names, and only if they read this answer. A digest of the parser's own setup would differ between releases, and a new release must not end an answer.
The price is that a release which reads the same text differently is not noticed.

A reasoning parser that has been added is left out of a replay. One that has been replaced gives an error, though the gateway has every format, since the answer's grammar came from the renderer's parser.

## Going back to 0.2.0

A replica of 0.2.0 drops the new fields when it reads a copy. So when the rules go back to 3, every replica drops those on which an outcome depends: the forms of indexed choices, and successors.
