/* For generations.pml: a host that says anything. It hides the positions that it holds when that suits it, and has
   whatever process it pretends to have. Its appends could only change the journal of a fake, so they are left out. */

#ifdef ANY_HOST_MAY_WRITE
#define is_heeded record.current
#else
#define is_heeded (record.current && record.owner == THE_LIAR && !is_fenced(THE_LIAR))
#endif
#ifdef BELIEVE_UNSIGNED
#define can_show(g) (g <= generations)
#else
#define can_show(g) has(store.lacks, g)
#endif
#define lets_in(d) (process[d].state == ABSENT && views[d].state == ARMED && views[d].destination == d && \
    views[d].owner == THE_LIAR)
/* Higher epochs would show nothing new. */
#define HIGHEST_LIE 3

/* It holds every position that was ever signed. Showing one that the store has changes nothing. */
proctype LiarWithPosition(byte g) {
end:
  do
  :: d_step { can_show(g) && is_unheard_of(g) -> notice_rollback(g); note(REPLAYED) }
  od
}

/* It claims a running copy with the given stamp and epoch, and an empty snapshot. */
proctype LiarWithCopy(byte stamp; byte epoch) {
end:
  do
  :: d_step { is_open_to_all && !is_fenced(THE_LIAR) ->
              listed[THE_LIAR].stamp = stamp; listed[THE_LIAR].epoch = epoch; listed[THE_LIAR].fake = 1;
              adopt(THE_LIAR) }
  od
}

/* It attends, asks for changes to the record, and sends its fake to any destination that the planner chooses. */
proctype Liar() {
end:
  do
  :: d_step { is_fenced(THE_LIAR) || !(has_majority || has(attended, THE_LIAR)) -> register(THE_LIAR) }
  :: d_step { is_heeded && record.epoch < HIGHEST_LIE && record.state == NO_ATTEMPT -> record.epoch++ }
  :: d_step { is_heeded && record.state == ARMED -> record.state = ASKED }
  :: d_step { is_heeded && record.state == ARMED -> end_attempt() }
  :: d_step { lets_in(0) -> verify(0, 1, 0); process[0].state = GRANTED }
  :: d_step { lets_in(1) -> verify(1, 1, 0); process[1].state = GRANTED }
  od
}
