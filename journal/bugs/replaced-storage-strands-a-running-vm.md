# Replaced storage stranded a running VM

**How it showed.** The storage was replaced by an empty one under running agents. A few migrations later, a handover stayed in doubt for
good. An independent test of the operator's tasks found it.

**Cause.** A source numbered its claim from memory, and left a gap. Once the others had filled that, the stray claim was the newest.

**Fix.** A source searches for the newest claim from the beginning before it shares.

**Test.** The script of this name.

**Cost.** One more read in each attempt, before the pause.
