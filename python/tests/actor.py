"""A model whose answers take a coding agent through a task. See `try_agents.py`."""

import json
import os
import re
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from parrot import Parrot

# Each agent's tool for a command, and the name of its argument.
SHELLS = {"Bash": "command", "bash": "command", "exec_command": "cmd"}
# Likewise for a look at an image.
VIEWERS = {"Read": "file_path", "read": "filePath", "view_image": "path"}
TURN = "<|im_start|>assistant\n"
TEMPLATE = """
{%- if tools %}<|im_start|>system
{{ tools | tojson }}<|im_end|>
{% endif %}
{%- for it in messages %}<|im_start|>{{ it.role }}
{% if it.content is string %}{{ it.content }}{% else %}
{%- for part in it.content or [] %}
{{- "<|vision_start|><|image_pad|><|vision_end|>" if part.type == "image" else part.text }}
{%- endfor %}{% endif %}
{%- for call in it.tool_calls or [] %}<tool_call>{{ call.function | tojson }}</tool_call>{% endfor -%}
<|im_end|>
{% endfor %}<|im_start|>assistant
{% if enable_thinking is defined %}{% endif %}"""
# The decode that has written so many tokens of the good call waits to be killed.
DOOMED_AFTER_TOKENS = 25


def answer(prompt: str) -> str:
    """A broken call, a good one, a look at a screenshot, and then what they have returned."""
    shell = next((it for it in SHELLS if f'"name": "{it}"' in prompt), None)
    results = re.findall(r"<\|im_start\|>tool\n(.*?)<\|im_end\|>", prompt, re.DOTALL)
    # Messages gives a broken call as text, so Claude Code's complaint is no tool's result.
    results[:0] = re.findall(r"failed to produce a valid tool call", prompt)[:1]
    if not shell:
        return "<think>Hm.</think>A note"
    if len(results) >= 3:
        said = json.dumps([*(it[-300:] for it in results[:2]), prompt.count("<|image_pad|>")])
        return f"<think>Done.</think>Reasoning ends at </think>. The tools said: {said}"
    command, tool = "cat note.txt" if results else 'echo "a"', shell
    arguments = f'{{"{SHELLS[shell]}": "{command}", "description": "Reads the note"}}'
    if len(results) == 2:
        tool = next(it for it in VIEWERS if f'"name": "{it}"' in prompt)
        arguments = json.dumps({VIEWERS[tool]: re.findall(r"/\S+/screen.png", prompt)[0]})
    return f'<think>Hm.</think><tool_call>\n{{"name": "{tool}", "arguments": {arguments}}}\n</tool_call>'


class Actor(Parrot):
    def new_req_logits_processor(self, params: Any) -> Callable[..., Any]:
        script: list[int] = []
        doom = Path(os.environ["ACTORS_DOOM"])

        def favour(prompt: list[int], written: list[int], logits: Any) -> Any:
            if not script:
                # An answer that goes on at another decode has its start in its prompt.
                turn = self.words.encode(TURN)
                ends = range(len(prompt), 0, -1)
                end = next((it for it in ends if prompt[it - len(turn) : it] == turn), len(prompt))
                whole = self.words.encode(answer(self.words.decode(prompt[:end])))
                script.extend([*whole[len(prompt) - end :], self.words.eos_token_id])
            is_midway = len(written) == DOOMED_AFTER_TOKENS
            if is_midway and "cat note.txt" in self.words.decode(script) and not doom.exists():
                doom.write_text(str(os.getpid()))
                time.sleep(60)
            logits[script[min(len(written), len(script) - 1)]] += 1000
            return logits

        return favour
