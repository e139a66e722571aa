/* The claims of src/storage/claimant.h and registry.h, for one VM.

   The records are left out, since they may say anything: at any time, any host may be told to start the VM, to send it
   anywhere, or to resume a copy that it gave up. A rollback or a restore also loses the store's fences.
   There is no lock and no clock, so a slow, cut-off or restarted storage server is only a delay between steps. A claim
   lands some time after it was decided, perhaps after its agent has died. A grant may arrive at any time, or never.

   ran_twice:  two copies run.
   lost_write: a copy resumes although another has confirmed a write since it stopped.
   stuck:      faults have stopped and the records are right, but the VM does not end up running once, claimed alone.

   With EPOCHS_REPEAT processes have no first tokens, so a rollback lets two look alike. An agent may then take an old
   paused copy, which an operator has hidden and brought back, for a newer one that has ended.

   With MOUNT_FAILS a destination may lose its mount. It need get that back only if it runs the VM, its agent restarts,
   or another host is gone for good.

   WITNESS fails on purpose once the steps that it lists have been taken. The other switches leave out a part of the
   rule, or an assumption, and test_models.py expects them to be caught. */

#ifndef HOSTS
#define HOSTS 2
#endif
/* How many processes follow the first, by a start or by a migration. */
#ifndef COPIES
#define COPIES 2
#endif
#ifndef FAULTS
#define FAULTS 2
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 1
#endif
/* How often a host's next agent gets its other run directory, or runs on another machine of the same name. */
#ifndef SWAPS
#define SWAPS 0
#endif

/* From now on nothing fails, no grant arrives, and no read is stale. */
bool calm;
byte copies, faults, rollbacks, swaps;
byte last_epoch = 1;
bool ran_twice, lost_write, stuck, witnessed;

#define ORPHAN_LANDED 1
#define FENCE_WRITTEN 2
#define RESUMED 4
#define DROPPED_STALE 8
#define MOVED 16
#define RECOGNIZED 32
#ifdef WITNESS
byte taken;
#define took(step) taken = taken | ((step) & (WITNESS)); witnessed = taken == (WITNESS); assert(!witnessed)
#else
#define took(step) skip
#endif

#define ABSENT 0
#define STARTING 1
#define ARRIVING 2
#define RUNNING 3
#define GAVE_UP 4

/* A run is one bit, and a later run a higher one. */
typedef VmProcess {
  unsigned state : 3;
  unsigned epoch : 3;    /* Stands for all by which a claim describes it: id, lineage, epoch, attempt and first token. */
  unsigned outdated : 1; /* Another copy has confirmed a write since this one stopped. */
  byte locks             /* The runs whose kernel locks it holds. */
}
/* For each host, the one that its agent can find; and after those, the one that it cannot. */
VmProcess process[2 * HOSTS];

/* A token is new for each process and run, so it is enough to know whether its agent still uses it. */
typedef Holder {
  unsigned named : 1;
  unsigned token_in_use : 1;
  unsigned end_unwritten : 1; /* Its agent has seen it end, and has yet to write that. */
  unsigned end_written : 1;
  unsigned epoch : 3;
  byte by_run
}
/* The newest claim; those on their way from each agent; and one from an agent that has died. Only a claim that follows
   the newest can land, so the others are dropped when one does. */
typedef Claim { Holder on[HOSTS] }
#define NEWEST HOSTS
#define ORPHAN (HOSTS + 1)
Claim claim[HOSTS + 2];
bool sent[HOSTS + 2];

/* hosts/NAME/N: the newest, and one that a cache may still give. */
typedef Runs { byte listed_ever, open, adopted }
Runs runs[HOSTS], cached[HOSTS];
/* What the store says. */
byte fenced[HOSTS];

#define TO_BE_ALONE 1
#define TO_SHARE 2

typedef Agent {
  unsigned down : 1;
  unsigned registered : 1;
  unsigned adopted : 1;
  unsigned has_claimed : 1; /* Until then, a claim may name the adopted process by an earlier run's token. */
  unsigned asked : 2;       /* What its last claim was for, or 0 if that no longer matters. */
  unsigned won : 1;         /* Its claim has landed, and it has yet to hear. */
  unsigned alone : 1;       /* As far as it knows, the newest claim names only its process. */
  unsigned destination : 2; /* One more than the host that has accepted its VM, or 0. */
  unsigned shared : 1;
  unsigned granted : 1;     /* A grant for its arriving process is on its way. */
  unsigned destroyed : 1;
  unsigned unmounted : 1;
  byte this_run
}
Agent agent[HOSTS];
/* What each source was told in the Accept. */
Holder accepted[HOSTS];

/* Only within a step. */
hidden byte i, j, k;

#define me agent[h]
#define vm process[h]
#define unseen process[HOSTS + h]
#define newest(x) claim[NEWEST].on[x]
#define ready (me.registered && !sent[h] && !me.won)
#if HOSTS == 2
#define for_all(test) (test(0) && test(1))
#define sum(term) (term(0) + term(1))
#else
#define for_all(test) (test(0) && test(1) && test(2))
#define sum(term) (term(0) + term(1) + term(2))
#endif

inline clear(a) { a.named = 0; a.token_in_use = 0; a.end_unwritten = 0; a.end_written = 0; a.epoch = 0; a.by_run = 0 }

inline assign(a, b) {
  a.named = b.named; a.token_in_use = b.token_in_use; a.end_unwritten = b.end_unwritten;
  a.end_written = b.end_written; a.epoch = b.epoch; a.by_run = b.by_run
}

inline describe(a, x) { a.named = 1; a.token_in_use = 1; a.epoch = process[x].epoch; a.by_run = agent[x].this_run }

inline drop(c) { sent[c] = 0; for (j : 0 .. HOSTS - 1) { clear(claim[c].on[j]) } }

inline copy_claim(to, from) { for (j : 0 .. HOSTS - 1) { assign(claim[to].on[j], claim[from].on[j]) } }

inline land(c) {
  copy_claim(NEWEST, c); drop(c);
#ifndef CREATES_TWICE
  for (i : 0 .. HOSTS - 1) { drop(i) }; drop(ORPHAN)
#endif
}

/* Applies a change to every mention of a process of host h. */
#define everywhere(change) \
  for (k : 0 .. ORPHAN) { change(claim[k].on[h]) }; \
  for (k : 0 .. HOSTS - 1) { if :: agent[k].destination == h + 1 -> change(accepted[k]) :: else fi }; skip
#define note_end(a) a.end_unwritten = a.end_unwritten | a.token_in_use; a.token_in_use = 0
#define write_end(a) a.end_written = a.end_written | a.end_unwritten; a.end_unwritten = 0
#define forget(a) a.token_in_use = 0; a.end_unwritten = 0

/* The open runs that may have the process which the newest claim names on host x: its own, and later ones that adopted. */
#ifdef ADOPTIONS_UNLISTED
#define keepers(list, x) (list[x].open & newest(x).by_run)
#else
#define keepers(list, x) (list[x].open & (newest(x).by_run | (list[x].adopted & ~(newest(x).by_run - 1))))
#endif
#ifdef ANY_LIST_PROVES
#define is_closed(list, x) (keepers(list, x) == 0)
#else
#define is_closed(list, x) ((list[x].listed_ever & newest(x).by_run) && keepers(list, x) == 0)
#endif
#ifdef EMPTY_HOST_PROVES
#define answers_for(x) (x == h)
#else
#define answers_for(x) (x == h && (keepers(runs, x) & ~me.this_run) == 0)
#endif

#ifdef LIKENESS_IS_ENOUGH
#define recognizes (newest(h).epoch == vm.epoch)
#else
#define recognizes (newest(h).epoch == vm.epoch && answers_for(h))
#endif
#define is_named (newest(h).named && (newest(h).token_in_use || (vm.state >= RUNNING && recognizes)))
#define is_out(x) \
  (!newest(x).named || (x == h && is_named) || newest(x).end_written || answers_for(x) || is_closed(runs, x) || \
   (!calm && is_closed(cached, x)))
#define others_ended for_all(is_out)

#define count_running(x) ((process[x].state == RUNNING) + (process[HOSTS + x].state == RUNNING))
#define has_nothing(x) (process[x].state == ABSENT)
#define runs_nothing(x) (process[x].state != RUNNING)

inline claim_alone() { describe(claim[h].on[h], h); sent[h] = 1; me.alone = 0; me.asked = TO_BE_ALONE }

inline begin_to_run() {
  vm.state = RUNNING;
  ran_twice = sum(count_running) > 1; assert(!ran_twice);
#ifndef ONLY_COUNT_COPIES
  lost_write = vm.outdated; assert(!lost_write)
#endif
}

inline confirm_a_write() {
  for (i : 0 .. 2 * HOSTS - 1) { process[i].outdated = process[i].state == GAVE_UP }; skip
}

inline end_attempt() { me.destination = 0; me.shared = 0; me.asked = me.asked & ~TO_SHARE; clear(accepted[h]) }

inline erase(p) { p.state = ABSENT; p.epoch = 0; p.outdated = 0; p.locks = 0 }

inline end_process() {
  me.adopted = me.adopted && me.has_claimed;
  erase(vm); me.asked = 0; me.won = 0; me.alone = 0; me.granted = 0; end_attempt();
  everywhere(note_end)
}

inline new_process(x, kind) {
  copies++; last_epoch++;
  process[x].state = kind; process[x].epoch = last_epoch; process[x].locks = agent[x].this_run
}

#ifdef STALE_READS
#define before_change(x) \
  cached[x].listed_ever = runs[x].listed_ever; cached[x].open = runs[x].open; cached[x].adopted = runs[x].adopted
#else
#define before_change(x) skip
#endif

#ifdef NEW_RUN_CLOSES_ALL
#define still_open 0
#else
#define still_open unseen.locks
#endif

inline list_runs() {
  before_change(h);
  runs[h].listed_ever = runs[h].listed_ever | me.this_run;
  runs[h].open = (runs[h].open & still_open) | me.this_run;
  runs[h].adopted = (runs[h].adopted & runs[h].open & ~me.this_run) | me.adopted * me.this_run
}

#define write_fence(x) \
  d_step { me.registered && newest(x).named && (keepers(runs, x) & fenced[x]) && vm.state != ABSENT -> \
           before_change(x); runs[x].open = runs[x].open & ~(keepers(runs, x) & fenced[x]); \
           runs[x].adopted = runs[x].adopted & runs[x].open; took(FENCE_WRITTEN) }

#define needs_a_claim(x) (agent[x].registered && process[x].state != ABSENT)

proctype Registry(byte h) {
end:
  do
  :: d_step { !me.down && !me.registered && !me.unmounted -> me.registered = 1; list_runs() }
#ifndef LISTS_ONCE
  :: d_step { me.registered && (runs[h].open & ~(still_open | me.this_run)) -> list_runs() }
  :: d_step { me.registered && !me.adopted && (runs[h].adopted & me.this_run) -> list_runs() }
#endif
#ifndef NO_END_FILES
  :: d_step { me.registered && newest(h).end_unwritten -> everywhere(write_end) }
#endif
#ifndef NO_REPORTED_ENDS
  /* The record carries the end to another host, which writes it. */
  :: d_step { me.unmounted && newest(h).end_unwritten && sum(needs_a_claim) > 0 -> everywhere(write_end) }
#endif
  :: write_fence(0)
  :: write_fence(1)
#if HOSTS > 2
  :: write_fence(2)
#endif
  od
}

#define offer(x) \
  d_step { !calm && copies < COPIES && me.registered && vm.state == RUNNING && !me.destination && \
           agent[x].registered && has_nothing(x) -> \
           new_process(x, ARRIVING); me.destination = x + 1; describe(accepted[h], x) }

#ifdef START_WITHOUT_PROOF
#define may_start true
#else
#define may_start others_ended
#endif
#if defined(TRUSTS_RECORDED_REFUSAL)
#define may_resume is_named
#elif defined(RESUMES_UNNAMED)
#define may_resume others_ended
#else
#define may_resume (is_named && others_ended)
#endif
#ifdef PAUSE_BEFORE_SHARING
#define may_pause me.destination
#else
#define may_pause me.shared
#endif

proctype Claimant(byte h) {
end:
  do
  /* A start. Records that are right ask for one only if no host has a copy. */
  :: d_step { me.registered && vm.state == ABSENT && (calm -> for_all(has_nothing) : copies < COPIES) ->
              new_process(h, STARTING) }
  :: d_step { ready && vm.state == STARTING && may_start -> claim_alone() }
  /* A migration. */
  :: offer(0)
  :: offer(1)
#if HOSTS > 2
  :: offer(2)
#endif
  :: d_step { ready && vm.state == RUNNING && me.destination && !me.shared && (is_named || others_ended) ->
              claim_alone(); me.asked = TO_SHARE; assign(claim[h].on[me.destination - 1], accepted[h]) }
  /* The pause: neither step touches the storage. */
  :: d_step { !calm && vm.state == RUNNING && may_pause ->
              vm.state = GAVE_UP; me.alone = 0; i = me.destination - 1;
              agent[i].granted = agent[i].granted | accepted[h].token_in_use; end_attempt() }
  :: d_step { !calm && me.granted -> me.granted = 0; begin_to_run(); took(MOVED);
#ifdef CONFIRMS_BEFORE_CLAIMING
              confirm_a_write()
#endif
            }
  :: d_step { me.destination -> end_attempt() }
  /* A copy that runs and is named needs no proof: the other has given up, or will get no grant. */
#ifdef SHARED_CLAIM_LINGERS
  :: d_step { ready && vm.state == RUNNING && !me.destination && !me.alone && others_ended -> claim_alone() }
#else
  :: d_step { ready && vm.state == RUNNING && !me.destination && !me.alone && (is_named || others_ended) ->
              took((is_named && !newest(h).token_in_use) * RECOGNIZED); claim_alone() }
#endif
  :: d_step { ready && vm.state == GAVE_UP && may_resume ->
#ifdef RESUMES_BEFORE_CLAIMING
              begin_to_run();
#endif
              claim_alone() }
  /* Its destination has claimed alone, which counts as the arrival. */
  :: d_step { ready && vm.state == GAVE_UP && !is_named && !(newest(h).named && !answers_for(h)) ->
              took(for_all(runs_nothing) * DROPPED_STALE); end_process() }
  /* The storage. */
  :: d_step { sent[h] -> me.won = claim[h].on[h].token_in_use; land(h); skip }
  :: d_step { h == 0 && sent[ORPHAN] -> land(ORPHAN); took(ORPHAN_LANDED) }
  :: d_step { me.won && me.asked == TO_SHARE -> me.won = 0; me.asked = 0; me.shared = 1; me.has_claimed = me.adopted }
  :: d_step { me.won && me.asked == TO_BE_ALONE ->
              me.won = 0; me.asked = 0; me.alone = 1; me.has_claimed = me.adopted;
              took((vm.state == GAVE_UP) * RESUMED); begin_to_run(); confirm_a_write() }
  :: d_step { me.won && !me.asked -> me.won = 0 }
  /* Records that are right call a start off once another copy has the VM. */
  :: d_step { calm && vm.state == STARTING && !for_all(runs_nothing) -> end_process() }
  od
}

/* A process that has never run ends with its agent. */
inline lose_agent() {
  faults++;
  if
  :: vm.state < RUNNING -> erase(vm)
  :: else
  fi;
  if
  :: sent[h] -> copy_claim(ORPHAN, h); sent[ORPHAN] = 1; drop(h)
  :: else
  fi;
  me.down = 1; me.registered = 0; me.adopted = 0; me.has_claimed = 0; me.asked = 0; me.won = 0; me.alone = 0;
  me.granted = 0; me.unmounted = 0; end_attempt();
  everywhere(forget)
}

#define exchange(field) i = vm.field; vm.field = unseen.field; unseen.field = i
#define may_fail (!calm && faults < FAULTS)
#define powered_off (me.down && vm.state == ABSENT && unseen.state == ABSENT)
#define every_run (2 * me.this_run - 1)
#define is_whole(x) (!agent[x].destroyed)

proctype Faults(byte h) {
end:
  do
  /* The agent alone dies; the process alone; the host crashes; the host is gone for good. */
  :: d_step { may_fail && !me.down -> lose_agent() }
  :: d_step { may_fail && vm.state >= RUNNING && !me.down -> faults++; end_process() }
  /* A source that loses its process before any grant writes its destination's end too. */
  :: d_step { may_fail && vm.state == RUNNING && me.shared && newest(h).token_in_use ->
              faults++; newest(me.destination - 1).end_written = 1; end_process() }
  :: d_step { !calm && vm.state != ABSENT && me.down -> erase(vm) }
  :: d_step { !calm && powered_off && for_all(is_whole) -> me.destroyed = 1 }
#ifdef MOUNT_FAILS
  :: d_step { !calm && me.registered && vm.state == ARRIVING -> me.registered = 0; me.unmounted = 1 }
  :: d_step { me.unmounted && (!calm || vm.state == RUNNING || !for_all(is_whole)) ->
              me.registered = 1; me.unmounted = 0 }
#endif
  /* A destination refuses, or a start is called off. */
  :: d_step { vm.state == ARRIVING || (!calm && vm.state == STARTING) -> end_process() }
  :: d_step { !calm && swaps < SWAPS && me.down ->
              swaps++; exchange(state); exchange(epoch); exchange(outdated); exchange(locks) }
  /* An operator ends a process that no agent can find. */
  :: d_step { unseen.state != ABSENT -> erase(unseen) }
  :: d_step { me.down && !me.destroyed ->
              me.down = 0; me.this_run = 2 * me.this_run; me.adopted = vm.state != ABSENT;
#ifndef ADOPTED_LACKS_NEW_LOCK
              vm.locks = vm.locks | me.adopted * me.this_run
#endif
            }
  /* An operator may fence any host that is off. One that will not return must be fenced, and again after a rollback. */
#ifndef NEVER_FENCE
  :: d_step { powered_off && fenced[h] != every_run && (me.destroyed || !calm) -> fenced[h] = every_run }
#endif
#ifdef FALSE_FENCE
  :: d_step { !calm && me.down && fenced[h] != every_run -> fenced[h] = every_run }
#endif
#ifdef FENCE_COVERS_LATER_RUNS
  :: d_step { !calm && powered_off && fenced[h] != 255 -> fenced[h] = 255 }
#endif
  od
}

#define at_rest(x) (process[x].state == RUNNING && agent[x].alone && newest(x).token_in_use)
#define is_clear(x) (has_nothing(x) && !newest(x).named)

proctype World() {
end:
  do
  :: d_step { !calm && rollbacks < ROLLBACKS ->
#ifdef EPOCHS_REPEAT
              last_epoch = 0;
#endif
              rollbacks++; for (i : 0 .. HOSTS - 1) { fenced[i] = 0 }; skip }
#ifdef STORAGE_GOES_BACK
  :: d_step { may_fail -> faults++; drop(NEWEST); skip }
#endif
#ifndef ONLY_COUNT_COPIES
  /* The counts no longer matter, and would only tell equal states apart. */
  :: d_step { !calm -> calm = true; faults = 0; swaps = 0; copies = 0; rollbacks = 0 }
  :: timeout -> d_step { stuck = sum(at_rest) != 1 || sum(is_clear) != HOSTS - 1; assert(!stuck) }; break
#endif
  od
}

init {
  byte h;
  atomic {
    process[0].state = RUNNING; process[0].epoch = 1; process[0].locks = 1;
    for (h : 0 .. HOSTS - 1) {
      me.this_run = 1; me.registered = 1; runs[h].listed_ever = 1; runs[h].open = 1;
      cached[h].listed_ever = 1; cached[h].open = 1;
      run Registry(h); run Claimant(h); run Faults(h)
    }
    describe(newest(0), 0); agent[0].alone = 1;
    run World()
  }
}
