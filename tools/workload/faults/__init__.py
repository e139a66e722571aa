"""A workload's faults: when each is due (schedule), whom it hits (aim), and what it does to them (effects)."""
