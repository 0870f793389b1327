# Responses: `allowed_tools` let a namesake in a namespace be called

**Found by** an independent check of the clients' routes on real vLLM.

**How it showed.** Only the plain function `reset` was allowed. The model was also shown `reset` of the namespace `prod`, and its call of that was `completed`.

**The cause.** An entry allowed any tool that had its name as a flat name, as a name within a namespace, or as a namespace. A named `tool_choice` had another rule, and the right one.

**The fix.** Both use that rule: a name means a tool in a namespace only if no other tool has it. An entry means a namespace only if its type says so. The names are indexed once, so that a long list is not searched for each entry.

**The cost.** A bare name that two namespaces share now allows neither tool.

**The test.** `every_kind_of_a_responses_tool_is_a_function_or_is_left_out`.
