"""The action `rollout`, which both calls the API and crashes hosts."""
