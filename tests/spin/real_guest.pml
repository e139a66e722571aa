/* A real guest's handover, from the moment at which its source has given up under the shared claim.

   The records are left out, since they may say anything: the source may be told to resume at any time. claims.pml checks
   the proofs that a process has ended, and this model takes them as given. A call to the storage lands some time after
   it was made, perhaps after its agent or its host has died.

   ran_twice:   the source resumes and the destination runs, in either order. The disks are then ahead of the memory.
   lost_memory: the source drops its copy though the guest never ran. That is allowed only if the destination had asked
                for its claim, and all on its host that knew better have died.
   stuck:       nothing more can happen, and the guest neither runs nor is free to restart.

   The switches leave out a part of the rule, and test_models.py expects them to be caught. */

mtype = {
  SHARED, OF_SOURCE, OF_DESTINATION,            /* The newest claim. */
  UNWRITTEN, ENDED, NEVER_RAN,                  /* The destination's end file. */
  GAVE_UP, ARRIVED, RUNNING, SPENT, GONE,       /* A process. */
  PREPARED, CLAIMING, STARTING, ENDING, DOWN, IDLE /* The destination's agent. */
}
mtype newest = SHARED, end_file = UNWRITTEN, source = GAVE_UP, destination = ARRIVED, agent = PREPARED;
/* What that agent will write, while it is ENDING. */
mtype end_to_write;
bool claim_on_its_way, run_on_its_way, proven_ended;
byte faults;

/* Only the checker knows these. */
bool asked_for_claim, guest_ran, witness_died;
bool ran_twice, lost_memory, stuck;
#define forbid(flag, condition) flag = (condition); assert(!flag)

inline end_with(how) { agent = ENDING; end_to_write = how }
inline tell_to_run() { agent = STARTING; run_on_its_way = true }

#ifdef KILLS_BEFORE_WRITING
#define may_kill (agent == ENDING)
#else
#define may_kill (agent == ENDING && end_file != UNWRITTEN)
#endif
#ifdef DEATH_MEANS_NEVER_RAN
#define after_a_death NEVER_RAN
#else
#define after_a_death ENDED
#endif

active proctype Destination() {
end:
  do
  :: d_step { agent == PREPARED -> agent = CLAIMING; claim_on_its_way = true; asked_for_claim = true;
#ifdef RUNS_BEFORE_CLAIMING
              tell_to_run()
#endif
            }
  :: d_step { claim_on_its_way -> claim_on_its_way = false; newest = (newest == SHARED -> OF_DESTINATION : newest) }
  :: d_step { agent == CLAIMING && newest == OF_DESTINATION && destination == ARRIVED -> tell_to_run() }
  :: d_step { run_on_its_way && destination == ARRIVED ->
              destination = RUNNING; guest_ran = true; forbid(ran_twice, source == RUNNING) }
  /* It is asked, its storage fails, or its process hangs or dies. */
  :: d_step { agent == PREPARED || agent == CLAIMING -> end_with(NEVER_RAN) }
  :: d_step { agent == STARTING && destination == SPENT -> end_with(NEVER_RAN) }
  :: d_step { agent == STARTING && destination == GONE -> end_with(after_a_death) }
  :: d_step { agent == ENDING && end_file == UNWRITTEN -> end_file = end_to_write; proven_ended = true }
  :: d_step { may_kill && destination != GONE -> destination = GONE }
  /* A process carries out all that its agent had sent before it misses that agent. */
  :: d_step { agent == DOWN && destination == ARRIVED && !run_on_its_way -> destination = SPENT }
  /* The next agent, or a fence. */
  :: d_step { agent == DOWN && destination == SPENT -> end_with(NEVER_RAN) }
  :: d_step { agent == DOWN && destination == GONE -> agent = IDLE; proven_ended = true }
  od
}

#ifdef ENDS_UNREAD
#define says_never_ran false
#else
#define says_never_ran (end_file == NEVER_RAN)
#endif
#ifdef ONLY_A_REFUSAL_PROVES
#define may_resume (proven_ended && says_never_ran)
#else
#define may_resume (newest == SHARED || (proven_ended && says_never_ran))
#endif

active proctype Source() {
end:
  if
  :: d_step { may_resume -> newest = OF_SOURCE; source = RUNNING; forbid(ran_twice, guest_ran) }
#ifndef ONLY_COUNT_COPIES
  :: d_step { proven_ended && !may_resume ->
              source = GONE; forbid(lost_memory, !guest_ran && !(asked_for_claim && witness_died)) }
#else
  :: d_step { proven_ended && !may_resume -> source = GONE }
#endif
  fi
}

#define agent_knows (agent == PREPARED || agent == CLAIMING || (agent == ENDING && end_to_write == NEVER_RAN))

active proctype Faults() {
  bool was_killed;
  do
  /* The agent dies; QEMU does; baton-qemu does. The first and the last together are the death of the host. */
  :: d_step { faults < 4 && agent != DOWN -> faults++; agent = DOWN; witness_died = was_killed }
  :: d_step { faults < 4 && destination == ARRIVED -> faults++; destination = SPENT }
  :: d_step { faults < 4 && destination != GONE ->
              faults++; destination = GONE; was_killed = true; witness_died = !agent_knows }
  :: timeout -> d_step { forbid(stuck, source == GAVE_UP && destination != RUNNING) }; break
  od
}
