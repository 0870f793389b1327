# A body's choices came from two sets of weights, or were billed twice or in the wrong class

**Found by** independent checks of answers and of the usage log, on real processes.

**How it showed.** During a rolling update, 20 of 20 lists of prompts had choices from both sets of weights. After a gateway was killed, 2 to 5 of 300 lists were billed twice.
A list that began under a batch key and was retried under an ordinary one ran six of its seven choices as interactive, and was billed as batch.

**The cause.** Each choice is a request with its own record, and made its own beginning from its own first token. A connection's usage lines took the first choice's name and class, and a dead gateway's took each choice's own.

**The fix.** [A body has one beginning](../one-beginning-for-each-body.md). The table rejects a choice that begins under another name, and choices at one gateway share the beginning before it is committed.

**Its cost.** While two sets of weights share a name, a choice that was sent to the other set is prefilled twice. So is one that loses to a choice at another gateway.

**The tests.** `a_bodys_choices_have_one_name_and_one_set_of_weights_and_none_loses_to_another`, `choices_that_begin_at_two_gateways_under_two_keys_have_one_beginning`,
`a_choice_that_begins_only_in_a_retry_is_served_in_its_bodys_class` and `a_choice_begins_only_under_the_name_that_its_body_has_begun_with`.
