/* A real guest's source takes the next claim when its destination falls silent in the handover.

   real_guest.pml has the destination's agent and process apart, and the proofs of an end. Here each host is one thing,
   nobody is fenced, and a dead host stays dead. A timeout may come at any time, and a claim may land after its host's
   death. QEMU's locks on the disks outlast their host, as on NFS, until its lease ends. So may that of a live host.

   ran_twice:   the source resumes and the destination runs, in either order.
   wrote_twice: the destination opens the disks, which writes to them, after the source has resumed.
   lost_memory: the source's copy can never resume, though the guest never ran on the destination. That is allowed only
                if the destination's claim has landed; NO_WINDOW allows it nowhere.
   held_up:     the source has the claim, and must wait for a dead destination's lease.
   stuck:       nothing more can happen, and a live host holds a paused copy that could have run, or should have gone.

   OPENS_DISKS_FIRST is the design that would shorten the time between the claim and the run. The other switches leave
   out a part of the rule. test_models.py expects each to be caught. */

mtype = { SHARED, OF_SOURCE, OF_DESTINATION, NOBODY, GAVE_UP, WAITING, GRANTED, OPENED, CLAIMING, RUNNING, DROPPED }
mtype newest = SHARED, locks = NOBODY, source = GAVE_UP, destination = WAITING;
bool claim_on_its_way, is_dead, has_run, has_resumed;

bool ran_twice, wrote_twice, lost_memory, held_up, stuck;
#define forbid(flag, condition) flag = (condition); assert(!flag)

#ifdef OPENS_DISKS_FIRST
#define may_claim (destination == OPENED)
#else
#define may_claim (destination == GRANTED)
#endif

inline open_disks() {
  locks = OF_DESTINATION;
#ifndef ONLY_COUNT_WAITS
  forbid(wrote_twice, has_resumed)
#endif
}

active proctype Destination() {
end:
  do
  :: d_step { !is_dead && destination == WAITING -> destination = GRANTED }
#ifdef OPENS_DISKS_FIRST
  :: d_step { !is_dead && destination == GRANTED && locks == NOBODY -> open_disks(); destination = OPENED }
#endif
  :: d_step { !is_dead && may_claim -> destination = CLAIMING; claim_on_its_way = true }
  :: d_step { claim_on_its_way -> claim_on_its_way = false; newest = (newest == SHARED -> OF_DESTINATION : newest) }
  :: d_step { !is_dead && destination == CLAIMING && newest == OF_DESTINATION ->
              destination = RUNNING; has_run = true; forbid(ran_twice, has_resumed); open_disks() }
#ifndef NEVER_YIELDS
  :: d_step { !is_dead && destination == CLAIMING && newest == OF_SOURCE ->
              destination = DROPPED; locks = (locks == OF_DESTINATION -> NOBODY : locks) }
#endif
  od
}

#ifdef RESUMES_ON_A_TIMEOUT
#define may_resume true
#else
#define may_resume (newest == OF_SOURCE)
#endif

active proctype Source() {
end:
  do
#ifndef WAITS_FOR_THE_DESTINATION
  :: d_step { newest == SHARED -> newest = OF_SOURCE }
#endif
  :: d_step { source == GAVE_UP && may_resume && locks == NOBODY ->
              source = RUNNING; has_resumed = true; forbid(ran_twice, has_run); locks = OF_SOURCE }
  od
}

#ifdef NO_WINDOW
#define may_be_lost false
#else
#define may_be_lost (newest == OF_DESTINATION)
#endif

active proctype Faults() {
  bool lease_has_ended, may_die;
  if :: may_die = true :: skip fi;
  do
  :: d_step { may_die && !is_dead -> is_dead = true }
  :: d_step { !lease_has_ended && locks != NOBODY ->
#ifndef ONLY_COUNT_WRITES
              forbid(held_up, is_dead && locks == OF_DESTINATION && newest == OF_SOURCE);
#endif
              lease_has_ended = true; locks = NOBODY }
  :: timeout -> d_step { forbid(stuck, (source == GAVE_UP && newest != OF_DESTINATION) ||
                                       (!is_dead && destination == CLAIMING));
                         forbid(lost_memory, source == GAVE_UP && !has_run && !may_be_lost) }; break
  od
}
