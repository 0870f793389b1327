# A broken call had arguments that parsed

**Seen.** `{"cmd": "ls", "cmd": "rm x"}`, `"arguments": "ls"` and a call with no last brace reached clients with arguments that were JSON, so an agent could run them. An independent check found it.

**Cause.** A broken call in a JSON format came as the model's own text, which was taken to be no JSON. But a call can break outside its arguments, or in a way that JSON allows.

**Fix.** If that text would parse, even with Python's `NaN`, or is blank, a newline and the whole call follow it, as they do in the other formats. The parser does this, so it holds in every dialect. Doing it to every broken call would be simpler, but would add to text that already fails.

**Test.** `no_client_can_parse_the_arguments_of_a_broken_call`. The round trip now demands it of every broken call.
