/* The handover rules of docs/design.md, for one VM and two hosts. Comments give the rules' numbers.

   Safety: at most one process runs the VM, and it is the one that the record allows.
   Progress: once faults stop, the store alone settles everything, though the hosts never reach each other again.

   A frame, once sent, may arrive at any time, many times or never. A host acts on any version of the record,
   however old, that is no older than the last that the same run saw. A command and the VM process's answer are
   one step: the process takes commands in order, and a new agent waits for it to say where it stands.

   WITNESS fails on purpose once the VM has moved there and back, to show that it can. The other switches are
   mistakes that test_models.py expects to be caught. */

#ifndef ATTEMPTS
#define ATTEMPTS 2
#endif
#ifndef FAULTS
#define FAULTS 2
#endif

/* From now on nothing fails, nothing new is asked for, and no frame arrives. */
bool calm;
byte faults;

#include "record.pml"

#define ABSENT 0
#define VERIFIED 1
#define RUNNING 2
#define PAUSED 3
#define GAVE_UP 4

/* A host has at most one, because of the lock on the VM's name. It outlives the agent. */
typedef VmProcess {
  unsigned state : 3;
  unsigned epoch : 4;
  unsigned attempt : 2; /* The one that it is verified for, is paused for, or gave up to. */
  unsigned arrived_by : 2;
  unsigned renounced : 2
}
VmProcess process[2];

/* All that an agent remembers. Nothing is read from the disk, so every crash may as well lose it. */
typedef Agent {
  bit down;
  unsigned seen : 5;    /* A revision of the record. */
  unsigned received : 2; /* The newest attempt that it has taken in or refused. */
  unsigned withheld : 2; /* The newest attempt for which it has promised to send no grant. */
  bit heard_give_up;     /* It is the agent that told its process to give up. */
  unsigned recovering : 4 /* The epoch that its RECOVER names, or 0. */
}
Agent agent[2];
bool destroyed[2];

/* The frames that have been sent, by attempt. */
typedef Frames { bit finish, prepared, grant }
Frames sent[ATTEMPTS + 1];

#define me agent[h]
#define vm process[h]
#define view version[me.seen]
#define viewed view.last_attempt
#define up (!me.down)
#define has_run (vm.state >= RUNNING)
#define source (up && view.state != NO_ATTEMPT && view.owner == h)
#define destination (up && view.state != NO_ATTEMPT && view.owner != h)
#define view_ended(n) (viewed > n || (viewed == n && view.state == NO_ATTEMPT))
/* Sending a write again, or for an attempt that has ended, changes nothing. Leaving those steps out means that
   the model stops when the protocol has nothing more to do. */
#define is_news(write) (!writes[h].write && viewed == record.last_attempt && record.state != NO_ATTEMPT)

inline end_process() { vm.state = ABSENT; vm.epoch = 0; vm.attempt = 0; vm.arrived_by = 0; vm.renounced = 0 }

inline resume() { vm.state = RUNNING; vm.attempt = 0 }

inline renounce(n) {
  vm.renounced = (n > vm.renounced -> n : vm.renounced);
  if
  :: vm.state == PAUSED && vm.attempt <= vm.renounced -> resume()
  :: else
  fi
}

#define may_move (source && view.source_run == latest_run[h] && vm.state == RUNNING && vm.renounced < viewed && \
                  me.withheld < viewed)
#ifdef NEW_AGENT_GRANTS
#define may_grant (me.withheld < vm.attempt)
#else
#define may_grant (me.withheld < vm.attempt && me.heard_give_up)
#endif

proctype Source(bit h) {
end:
  do
  /* Rule 1. */
  :: d_step { !calm && may_move && view.state == OPEN && is_news(arm) -> writes[h].arm = 1 }
  /* Rule 2. A pause that is undone before stop-copy leaves no trace here; gate.pml has those. */
  :: d_step { !calm && may_move && view.state == ARMED ->
              vm.state = PAUSED; vm.attempt = viewed; sent[viewed].finish = 1 }
  /* Rule 3: the process resumes by itself, whether or not it has an agent. */
  :: d_step { vm.state == PAUSED -> renounce(vm.attempt) }
  :: d_step { source && (vm.state == RUNNING || vm.state == PAUSED) && is_news(close) ->
              renounce(viewed); writes[h].close = 1 }
  /* The agent that began the attempt may promise in place of a process that hangs or is gone. */
  :: d_step { !calm && source && view.source_run == latest_run[h] && vm.state != RUNNING && !sent[viewed].grant &&
              is_news(close) ->
              me.withheld = viewed; writes[h].close = 1 }
  /* Rule 4. The agent may die between these two steps. */
  :: d_step { !calm && up && vm.state == PAUSED && sent[vm.attempt].prepared -> vm.state = GAVE_UP; me.heard_give_up = 1 }
  :: d_step { !calm && up && vm.state == GAVE_UP && may_grant && !sent[vm.attempt].grant ->
              sent[vm.attempt].grant = 1; me.heard_give_up = 0 }
  /* Rules 5 and 6: having given up or lost its process, it asks, and does what the record finally says. */
  :: d_step { source && (vm.state == ABSENT || (vm.state == GAVE_UP && vm.attempt == viewed)) && is_news(ask) ->
              writes[h].ask = 1 }
  :: d_step { up && vm.state == GAVE_UP && view_ended(vm.attempt) && view.owner == h && view.epoch == vm.epoch ->
              vm.renounced = vm.attempt; resume() }
  :: d_step { up && has_run && view.epoch > vm.epoch -> end_process() }
#ifdef RESUME_ON_TIMEOUT
  :: d_step { vm.state == GAVE_UP -> vm.renounced = vm.attempt; resume() }
#endif
  od
}

#ifdef ATTEMPT_SURVIVES_RESTART
#define meant_for_this_run true
#else
#define meant_for_this_run (view.destination_run == latest_run[h])
#endif
#define ran_this_attempt (has_run && vm.arrived_by == viewed)
#define must_refuse (view.state == ASKED || !meant_for_this_run)

proctype Destination(bit h) {
end:
  do
  /* Rules 2 and 6. */
  :: d_step { !calm && destination && meant_for_this_run && me.received < viewed && vm.state == ABSENT &&
              sent[viewed].finish ->
              me.received = viewed;
              vm.state = VERIFIED; vm.attempt = viewed; vm.epoch = view.epoch + 1;
              sent[viewed].prepared = 1 }
  /* Rule 5: it runs the VM and then claims it, or drops its copy for good and then refuses. */
  :: d_step { !calm && up && vm.state == VERIFIED && sent[vm.attempt].grant -> vm.arrived_by = vm.attempt; resume() }
  :: d_step { destination && ran_this_attempt && is_news(claim) -> writes[h].claim = 1 }
  :: d_step { destination && !ran_this_attempt && (must_refuse || !calm) && is_news(refuse) ->
              me.received = viewed;
              if
              :: vm.state == VERIFIED -> end_process()
              :: else
              fi;
              writes[h].refuse = 1 }
  :: d_step { up && vm.state == VERIFIED && view_ended(vm.attempt) -> end_process() }
  od
}

#ifdef TRUST_THE_OWNER
#define settled true
#define unarmed true
#else
#define settled (view.state == NO_ATTEMPT)
#define unarmed (view.state <= OPEN)
#endif
/* recovered() */
#define recovered (view.owner == h && view.epoch == me.recovering + 1 && view.epoch_run == latest_run[h] && unarmed)

proctype Owner(bit h) {
end:
  do
  :: d_step { up && me.seen < revision -> me.seen++ }
  /* Rule 6: an owner with no process raises the epoch, and only then starts one. */
  :: d_step { up && vm.state == ABSENT && view.owner == h && settled && me.recovering != view.epoch &&
              !(me.recovering && recovered) ->
              me.recovering = view.epoch; writes[h].recover = view.epoch }
  :: d_step { up && vm.state == ABSENT && me.recovering && recovered ->
              me.recovering = 0; vm.state = RUNNING; vm.epoch = view.epoch }
  od
}

inline lose_agent() {
  faults++; me.down = 1; me.seen = 0; me.received = 0; me.recovering = 0; me.withheld = 0; me.heard_give_up = 0
}

#define may_fail (!calm && faults < FAULTS)
#define powered_off (me.down && vm.state == ABSENT)

proctype Faults(bit h) {
end:
  do
  /* The agent alone dies. A process that has never run exits, and one that has not given up runs on. */
  :: d_step { may_fail && up ->
              lose_agent();
              if
              :: vm.state == VERIFIED -> end_process()
              :: vm.state == PAUSED -> renounce(vm.attempt)
              :: else
              fi }
  /* The process alone dies; the host crashes; the host is gone for good. */
  :: d_step { may_fail && vm.state != ABSENT -> faults++; end_process() }
  :: d_step { may_fail && up -> lose_agent(); end_process() }
  :: d_step { !calm && powered_off && !destroyed[0] && !destroyed[1] -> destroyed[h] = true }
  /* Rule 7. An operator may fence any host that is off, and must fence one that will not return. */
#ifndef NEVER_FENCE
  :: d_step { powered_off && !fenced[h] && (destroyed[h] || !calm) -> fenced[h] = true }
#endif
  :: d_step { me.down && !destroyed[h] -> me.down = 0; register_run(h) }
  od
}

#define runs(h) (process[h].state == RUNNING)
#define owns(h) (record.owner == h && process[h].epoch == record.epoch)
#define is_granted(h) (record.owner != h && record.state >= ARMED && process[h].arrived_by == record.last_attempt)
/* Only the owner's epoch can confirm a write, so any other copy that runs may have missed one. */
#define right_copy(h) (!runs(h) || owns(h) || is_granted(h))
#define one_copy (!(runs(0) && runs(1)))
#define at_rest(h) (runs(h) && owns(h) && record.state == NO_ATTEMPT && process[1 - h].state == ABSENT)

#ifdef ONLY_COUNT_COPIES
#define safe one_copy
#else
#define safe (one_copy && right_copy(0) && right_copy(1))
#endif

proctype Checker() {
  bool violated, stuck, reached;
end:
  do
  :: d_step { !safe -> violated = true; assert(!violated) }
  :: d_step { !calm -> calm = true }
  :: timeout ->
     d_step {
       stuck = !(at_rest(0) || at_rest(1));
       assert(!stuck);
#ifdef WITNESS
       reached = process[0].arrived_by == 2;
       assert(!reached)
#endif
     };
     break
  od
}

init {
  atomic {
    version[0].epoch = 1;
    version[0].epoch_run = 1;
    process[0].state = RUNNING;
    process[0].epoch = 1;
    run Store(0); run Source(0); run Destination(0); run Owner(0); run Faults(0);
    run Store(1); run Source(1); run Destination(1); run Owner(1); run Faults(1);
    run Controller();
    run Checker()
  }
}
