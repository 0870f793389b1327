"""As `--worker-extension-cls`, gives a vLLM a bug which no check of Baton's knows: one seed kills it."""

import os

SEED = 66_600_666


class Poison:
    def __getattribute__(self, name):
        found = super().__getattribute__(name)
        if name != "execute_model":
            return found

        def execute_model(step, *arguments, **named):
            if any(it.sampling_params.seed == SEED for it in step.scheduled_new_reqs):
                os._exit(1)
            return found(step, *arguments, **named)

        return execute_model
