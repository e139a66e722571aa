# The baseline

Later versions are measured against the commit whose subject starts `baseline:`. It is the first whole system: it
drains a host on per-device acknowledgments, and its checker is shown to catch three broken builds.

It was not built to be slow. The link scheduler ([sharing-a-link.md](sharing-a-link.md)) was designed before the
first byte moved, because it decides the shape of the agent, so the baseline already has it.
