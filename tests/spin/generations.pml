/* What happens when the store loses records (docs/design.md), for one VM and three hosts.

   The store's disk is copied, and the two disks are later swapped, with or without telling Baton. Meanwhile the VM
   moves and confirms writes, and hosts crash, are fenced, join and stay away. With LIAR, host 2 shows any copy and
   any position, and asks for any change.

   Safety: at most one process runs the VM; Baton never ends its newest copy; no journal loses a confirmed write; the
   owner's copy has every write that was confirmed to the record's line of copies; and a position begins a generation
   only if it was really lost, and only once for each generation.
   Progress (with PROGRESS, and no liar): once faults stop, the VM comes to serve, though an unrelated host never
   returns.

   A host acts on its last view, or on the reply to its RECOVER, at any later time, even after a swap. A position is
   reduced to its generation and the disks that hold it. A signature is a choice between forged and genuine.

   Assumed: fences and the operator's words are true; at least half of the voters witness any unannounced rollback,
   and are not fenced first (quorum.pml has the rule that sees to that); and the planner never gives the VM to the liar. A copy that descends from the liar's
   claim is a `fake`, of which nothing is promised, except that it never passes for the real one.

   Not modelled: an agent that dies without its host, and the late frames and writes of one attempt (handover.pml has
   those); false fences, and so the test of a copy's epoch at adoption; checkpoints; deletion; names; the renewal
   of an operator's choice in a later timeline; and the bounds on the lists of timelines and generations.

   CLAIMS adds what claims.pml shows of the guests' storage: a copy begins to run only if every other process that the
   newest claim names has ended, or has given it the grant. A mistake that is harmless then marks a rule that the claims
   have made needless. Use it with WRITES=0, since journal.pml covers the writes.

   WITNESS, a sum of rare steps, fails on purpose once one run has taken them all. The other switches are mistakes
   that test_models.py expects to be caught. */

/* The hosts that the store lists at first. Any other is a newcomer. */
#ifndef KNOWN
#define KNOWN 3
#endif
#ifndef BACKUPS
#define BACKUPS 1
#endif
#ifndef SWAPS
#define SWAPS 1
#endif
#ifndef ATTEMPTS
#define ATTEMPTS 1
#endif
#ifndef CRASHES
#define CRASHES 1
#endif
#ifndef FENCES
#define FENCES 1
#endif
#ifndef WRITES
#define WRITES 1
#endif
/* Restarts of a controller, apart from those that a swap causes. */
#ifndef RESTARTS
#define RESTARTS 0
#endif
/* Uses of `baton vm adopt` on a record that is current. */
#ifndef OVERRULES
#define OVERRULES 0
#endif

/* Agents that start again with no position, while their VMs run on. Only with CLAIMS. */
#ifndef WIPES
#define WIPES 0
#endif

#ifdef LIAR
#define HONEST 2
#else
#define HONEST 3
#endif
#define THE_LIAR 2
#define NOBODY 3

#include "disks.pml"

/* From now on nothing fails, nothing new is asked for, and the host `away` does nothing. */
bool calm;
byte away = NOBODY;
byte backups, swaps, attempts, crashes, fences, writes, restarts, overrules, wipes;

#define ABSENT 0
#define STARTING 1 /* The reply to RECOVER has come. */
#define VERIFIED 2
#define GRANTED 3 /* The grant is on its way. */
#define RUNNING 4
#define PAUSED 5
#define GAVE_UP 6

typedef VmProcess {
  unsigned state : 3;
  unsigned stamp : 3;
  unsigned epoch : 4;
  unsigned attempt : 2; /* The newest that it has had a part in, or has renounced. */
  unsigned peer : 2;    /* The destination, while it is paused. */
  unsigned writes : 2;  /* The set of clients' writes that it has applied. */
  unsigned claimed : 1; /* The newest claim names it. A list of copies does not show that. */
  /* Only the checker knows these. */
  unsigned fake : 1;
  unsigned overtaken : 1 /* Another copy has run since this one gave up. */
}
VmProcess process[3];

/* What a host last told its controller of a copy that the records do not account for. */
VmProcess listed[3];
/* For the checker: the writes that a listed copy had confirmed by the end of its life. */
byte listed_owes[3];

typedef Agent {
  unsigned attached : 1;
  unsigned knows_majority : 1; /* Its view says that the VM need not wait for a majority. */
  unsigned late_refusal : 2;   /* The attempt that it names. */
  /* The position on its disk. */
  unsigned generation : 3;
  unsigned in_store : 1;
  unsigned in_spare : 1
}
Agent agent[3];
Record views[3]; /* A stamp of 0 means that it has none. */

#define me agent[h]
#define vm process[h]
#define view views[h]
#define runs(h) (process[h].state == RUNNING || process[h].state == PAUSED)
#define has_run(h) (process[h].state >= RUNNING)

#ifdef EPOCHS_ACROSS_GENERATIONS
#define describes(r, h) (r.stamp != 0)
#else
#ifdef ADOPTED_OMITS_HOST
#define adopted_from(r, h) true
#else
#define adopted_from(r, h) (r.adopted_host == h)
#endif
#define describes(r, h) (r.stamp != 0 && (process[h].stamp == r.stamp || \
    (adopted_from(r, h) && process[h].stamp == r.adopted_stamp && process[h].epoch == r.adopted_epoch)))
#endif
#define owns(r, h) (has_run(h) && r.owner == h && describes(r, h) && process[h].epoch == r.epoch)
#define has_ended(r, n) (r.last_attempt > n || (r.last_attempt == n && r.state == NO_ATTEMPT))
#ifdef RESUME_WITHOUT_MAJORITY
#define has_waited(h) true
#else
#define has_waited(h) agent[h].knows_majority
#endif
#define may_resume(h) (process[h].state == GAVE_UP && owns(views[h], h) && has_waited(h) && \
    has_ended(views[h], process[h].attempt))

inline copy_process(to, from) {
  to.state = from.state; to.stamp = from.stamp; to.epoch = from.epoch; to.attempt = from.attempt;
  to.peer = from.peer; to.writes = from.writes; to.fake = from.fake; to.overtaken = from.overtaken
}
VmProcess no_process;

inline end_process(p) { copy_process(p, no_process); p.claimed = 0 }

#ifdef CLAIMS
#define is_unopposed(h) (process[0].claimed + process[1].claimed + process[2].claimed == process[h].claimed)
#define claim_alone() each_host(process[i].claimed = i == h)
#define claim_for_both() each_host(process[i].claimed = i == h || i == vm.peer)
#define is_named(h) process[h].claimed
#else
#define is_unopposed(h) true
#define claim_alone() skip
#define claim_for_both() skip
#define is_named(h) true
#endif
/* No record ends a copy that the newest claim names. */
#ifdef CLAIM_OUTRANKS_RECORD
#define may_be_ended(h) !process[h].claimed
#else
#define may_be_ended(h) true
#endif

inline unlist(host) { end_process(listed[host]); listed_owes[host] = 0 }

inline run_process() {
  vm.state = RUNNING;
  vm.overtaken = 0;
  each_host(when(process[i].state == GAVE_UP && !vm.fake, process[i].overtaken = 1))
}

inline renounce() { when(vm.state == PAUSED, vm.state = RUNNING; vm.peer = 0) }

/* Timelines and generations. */

inline begin_timeline() {
  has_majority = false;
  record_is_exempt = false;
  attended = 0;
#ifndef WORD_OUTLIVES_TIMELINE
  record.only_from = NOBODY;
#endif
#ifdef ATTENDANCE_OUTLIVES_TIMELINE
  each_host(attended = attended | agent[i].attached << i);
#endif
  each_host(agent[i].attached = 0; unlist(i))
}

inline record_majority() { has_majority = true; attended = 0; store.voters = store.hosts }

inline begin_generation() {
  begin_timeline();
  record_majority();
  unnoticed = false;
  store.earlier = store.earlier | one(store.generation);
  generations++;
  store.generation = generations;
  when(swaps < SWAPS, spare.lacks = spare.lacks | one(generations));
  record.current = 0;
  end_attempt()
}

#ifdef BELIEVE_EARLIER_GENERATIONS
#define is_unheard_of(g) true
#else
#define is_unheard_of(g) (!has(store.earlier, g))
#endif
#define is_witness(h) (h < HONEST && !agent[h].in_store && is_unheard_of(agent[h].generation))

/* A host has shown a position that the store lacks, of the generation `lost`. */
inline notice_rollback(lost) {
  forbid(false_alarm, !has(store.lacks, lost) || has(store.noticed, lost));
  store.noticed = store.noticed | one(lost);
#ifndef LIST_OMITS_LOST_GENERATION
  store.earlier = store.earlier | one(lost);
#endif
  begin_generation();
  note(NOTICED)
}

inline register(host) {
  store.hosts = store.hosts | one(host);
#ifdef NEWCOMERS_VOTE
  store.voters = store.hosts;
#endif
  if
  :: has_majority -> store.voters = store.hosts
  :: else -> attended = attended | one(host)
  fi
}

#ifdef NO_MAJORITY
#define may_start true
#else
#define may_start (has_majority || record_is_exempt)
#endif

/* Hosts. */

#ifdef OLD_RECORD_RECOVERS
#define in_force true
#else
#define in_force record.current
#endif
#define names(h) (record.owner == h || (record.state != NO_ATTEMPT && record.destination == h))
#define is_shown (in_force && (names(h) || vm.state != ABSENT))
#define is_behind (me.in_spare || \
    (is_shown -> !same_record(view, record) || me.knows_majority != may_start : view.stamp))

inline forget_view() { copy_record(view, no_record); me.knows_majority = 0 }

/* A view comes with a position. The store is always being written, so the backup lacks that position. */
inline receive_view() {
  me.generation = store.generation; me.in_store = 1; me.in_spare = 0;
  if
  :: is_shown -> copy_record(view, record); me.knows_majority = may_start
  :: else -> forget_view()
  fi
}

inline end_attempts() {
#ifndef NO_RENOUNCING
  renounce();
#endif
#ifndef DESTINATION_KEEPS_COPY
  when(vm.state == VERIFIED || vm.state == GRANTED, end_process(vm));
#endif
#ifndef START_OUTLIVES_GENERATION
  when(vm.state == STARTING, end_process(vm));
#endif
}

#ifdef FORGET_ONLY_IF_POSITION_LOST
#define must_forget (!me.in_store)
#else
#define must_forget (me.generation != store.generation)
#endif
#define here (h != away)
#define connected (here && me.attached)
#define listed_state (has_run(h) -> (runs(h) -> RUNNING : GAVE_UP) : ABSENT)

/* A Hello that shows a rollback; any other Hello, and its Welcome; a newer view; and the listing of a copy. */
proctype Session(byte h) {
end:
  do
  :: d_step { here && !me.attached && is_witness(h) -> notice_rollback(me.generation) }
  :: d_step { here && !me.attached && !is_witness(h) ->
              when(must_forget, end_attempts());
              register(h); me.attached = 1; receive_view() }
  :: d_step { connected && is_behind -> receive_view() }
  :: d_step { connected && !record.current && listed[h].state != listed_state ->
              copy_process(listed[h], vm); listed[h].state = listed_state; listed_owes[h] = vm.writes }
  od
}

/* Whether the store takes a change that the host makes from its view. */
#define may_write (connected && in_force && view.stamp == record.stamp)
#define may_settle (may_write && view.state != NO_ATTEMPT && record.state != NO_ATTEMPT && \
    view.last_attempt == record.last_attempt)
#define target view.destination
#define is_ready(d) (d != away && process[d].state == ABSENT && views[d].state == ARMED && \
    views[d].stamp == view.stamp && views[d].last_attempt == view.last_attempt && views[d].destination == d)

inline verify(to, is_fake, with_writes) {
  process[to].state = VERIFIED; process[to].stamp = views[to].stamp; process[to].epoch = views[to].epoch + 1;
  process[to].attempt = views[to].last_attempt; process[to].fake = is_fake; process[to].writes = with_writes
}

/* The handover of handover.pml, with fewer steps: a write lands as it is made, and its reply is a later view. */
proctype Source(byte h) {
end:
  do
  :: d_step { !calm && vm.state == RUNNING && owns(view, h) && view.state == ARMED && vm.attempt < view.last_attempt &&
              is_ready(target) && is_named(h) ->
              vm.state = PAUSED; vm.attempt = view.last_attempt; vm.peer = target; verify(target, vm.fake, vm.writes);
              claim_for_both() }
  :: d_step { vm.state == PAUSED -> renounce() }
  :: d_step { !calm && vm.state == PAUSED ->
              when(process[vm.peer].state == VERIFIED && process[vm.peer].attempt == vm.attempt,
                   process[vm.peer].state = GRANTED);
              vm.state = GAVE_UP; vm.peer = 0 }
  :: d_step { may_settle && vm.state == RUNNING && owns(view, h) && record.state == ARMED ->
              vm.attempt = view.last_attempt; end_attempt() }
  :: d_step { may_settle && view.owner == h && !(runs(h) && owns(view, h)) && record.state == ARMED ->
              record.state = ASKED }
  :: d_step { here && may_resume(h) && is_unopposed(h) ->
              when(vm.stamp != view.stamp, note(RESUMED_ADOPTED)); claim_alone(); run_process() }
#ifdef CLAIMS
  :: d_step { here && vm.state == RUNNING && is_named(h) && !is_unopposed(h) -> claim_alone() }
#endif
  :: d_step { here && has_run(h) && describes(view, h) && view.epoch > vm.epoch && may_be_ended(h) ->
              forbid(ended_newest, !vm.fake && !vm.overtaken);
              when(vm.stamp != view.stamp, note(MOVED_ADOPTED));
              end_process(vm) }
  od
}

#define is_incoming (vm.state == VERIFIED || vm.state == GRANTED)
#define has_arrived (has_run(h) && vm.stamp == view.stamp && vm.attempt == view.last_attempt && vm.epoch > view.epoch)

proctype Destination(byte h) {
end:
  do
  :: d_step { !calm && vm.state == GRANTED -> when(!me.in_store, note(ACTED_LATE)); run_process() }
  :: d_step { may_settle && target == h && has_arrived && is_unopposed(h) ->
              record.owner = h; record.epoch++; end_attempt() }
  :: d_step { may_settle && target == h && !has_arrived ->
#ifdef WRITE_OMITS_STAMP
              me.late_refusal = view.last_attempt;
#endif
              when(is_incoming, end_process(vm)); view.state = NO_ATTEMPT; target = 0; end_attempt() }
  :: d_step { here && is_incoming && view.stamp && (view.stamp != vm.stamp || has_ended(view, vm.attempt)) ->
              end_process(vm) }
  /* A second copy of a refusal. One that names its stamp can do nothing, since that attempt has ended. */
  :: d_step { me.late_refusal && me.late_refusal == record.last_attempt && record.state != NO_ATTEMPT &&
              record.destination == h -> end_attempt() }
  od
}

#ifdef OLD_RECORD_TAKES_APPENDS
#define takes_appends true
#else
#define takes_appends record.current
#endif

proctype Owner(byte h) {
end:
  do
  /* RECOVER, and its reply. */
  :: d_step { may_write && may_start && vm.state == ABSENT && view.owner == h && view.state == NO_ATTEMPT &&
              record.epoch == view.epoch && record.state == NO_ATTEMPT ->
              record.epoch++;
              vm.state = STARTING; vm.stamp = record.stamp; vm.epoch = record.epoch; vm.fake = store.fake;
              vm.writes = the_journal;
              when(record.adopted_stamp && vm.writes, note(RECOVERED_ADOPTED));
              receive_view() }
  :: d_step { here && vm.state == STARTING && is_unopposed(h) ->
              when(!me.in_store, note(ACTED_LATE)); claim_alone(); run_process() }
#ifdef CLAIMS
  /* A start that waits for its claim is called off once the record no longer stands. */
  :: d_step { here && vm.state == STARTING && (view.stamp != vm.stamp || view.epoch != vm.epoch) -> end_process(vm) }
#endif
  /* A client's write is appended and confirmed. */
  :: d_step { !calm && writes < WRITES && connected && takes_appends && vm.state == RUNNING && !vm.fake &&
              owns(record, h) && the_journal == vm.writes ->
              vm.writes = vm.writes | one(writes);
              writes++;
              write_journal(vm.writes);
              store.owed = vm.writes;
              when(listed[h].state != ABSENT, listed_owes[h] = vm.writes);
              receive_view() }
  od
}

/* Controllers and operators. */

/* The one write that ends a record's wait, by an adoption or by `baton vm recover`. */
inline make_current() {
  record.current = 1;
  record.only_from = NOBODY;
  record_is_exempt = !has_majority;
#ifdef STAMP_IS_GENERATION
  record.stamp = store.generation + 1;
#else
  stamps++;
  record.stamp = stamps;
#endif
  each_host(unlist(i))
}

inline adopt(host) {
  record.owner = host;
  record.epoch = listed[host].epoch;
#ifndef ATTEMPT_NUMBERS_GO_BACK
  when(listed[host].attempt > record.last_attempt, record.last_attempt = listed[host].attempt);
#endif
  record.adopted_host = host; record.adopted_stamp = listed[host].stamp; record.adopted_epoch = listed[host].epoch;
#if defined(JOURNAL_KEY_IS_GENERATION)
  store.journal_key = store.generation;
#elif !defined(OVERWRITE_OLD_JOURNAL)
  store.journal_key++;
#endif
#ifndef ADOPT_WITHOUT_JOURNAL
  write_journal(listed[host].writes);
#endif
  store.owed = listed_owes[host];
  store.fake = listed[host].fake;
  make_current()
}

#ifdef ADOPT_GIVEN_UP
#define is_adoptable(h) (listed[h].state != ABSENT)
#else
#define is_adoptable(h) (listed[h].state == RUNNING)
#endif
#define is_open_to_all (!record.current && record.only_from == NOBODY)
#define is_fenced(h) (!has(store.hosts, h))

/* A controller adopts host h's copy, opens an attempt toward h, or gives h a fenced host's VM. */
proctype Controller(byte h) {
end:
  do
  :: d_step { (is_open_to_all && is_adoptable(h)) || (record.only_from == h && listed[h].state != ABSENT) ->
              adopt(h) }
  :: d_step { !calm && attempts < ATTEMPTS && record.current && record.state == NO_ATTEMPT && record.owner != h &&
              me.attached ->
              attempts++; record.last_attempt++; record.state = ARMED; record.destination = h }
  :: d_step { record.current && record.state == NO_ATTEMPT && is_fenced(record.owner) && connected ->
              record.owner = h; record.epoch++ }
  od
}

#ifdef WAIT_FOR_ALL
#define is_enough(set) ((set & store.voters) == store.voters)
#elif defined(HALF_IS_ENOUGH)
#define is_enough(set) is_half(set, store.voters)
#else
#define is_enough(set) is_majority(set, store.voters)
#endif

proctype Planner() {
end:
  do
  :: d_step { !has_majority && (store.voters == 0 || is_enough(attended)) ->
              record_majority(); record_is_exempt = false; note(MAJORITY) }
  :: d_step { record.state != NO_ATTEMPT && is_fenced(record.destination) -> end_attempt() }
  :: d_step { record.state == ARMED && is_fenced(record.owner) -> record.state = ASKED }
  od
}

/* The operator's word covers what a host may yet do on old news, unless Baton has told that host to forget it. */
#ifdef WORD_COVERS_ONLY_RUNNING_COPIES
#define is_about_to_run(h) false
#else
#define is_about_to_run(h) ((record.current || !agent[h].attached) && \
    (process[h].state == STARTING || process[h].state == GRANTED || may_resume(h)))
#endif
#define is_idle(h) (process[h].fake || !(runs(h) || is_about_to_run(h)))
#define all_idle_but(h) ((h == 0 || is_idle(0)) && (h == 1 || is_idle(1)) && (h == 2 || is_idle(2)))
#define is_unrecorded (connected && has_run(h) && !(record.current && describes(record, h)))
#define is_missing (is_fenced(record.owner) || (agent[record.owner].attached && !has_run(record.owner)))
#define is_chosen (record.only_from != NOBODY && has_run(record.only_from))
/* Or the operator could undo the adoption of a copy that holds the claim, again and again. */
#ifdef CLAIMS
#define may_recover !is_chosen
#else
#define may_recover true
#endif
/* `baton vm recover` does not wait for every host, so with claims the operator's word may be false. */
#ifdef FALSE_WORD
#define runs_nowhere true
#else
#define runs_nowhere all_idle_but(NOBODY)
#endif
#define none_listed (listed[0].state == ABSENT && listed[1].state == ABSENT && listed[2].state == ABSENT)

proctype Operator(byte h) {
end:
  do
  /* baton vm recover */
  :: d_step { h == 0 && !record.current && is_missing && none_listed && runs_nowhere && may_recover ->
              make_current(); note(RECOVERED_BY_OPERATOR) }
  /* baton vm adopt */
  :: d_step { is_unrecorded && !vm.fake && all_idle_but(h) &&
              (record.current -> !calm && overrules < OVERRULES : !is_chosen) ->
              when(record.current, overrules++);
              when(store.fake, note(OVERRULED_LIAR));
              record.current = 0; record.only_from = h; end_attempt() }
#ifdef CLAIMS
  /* The same, for a copy that keeps the recorded owner from starting: by its claim, or by being on that host. */
  :: d_step { is_unrecorded && !vm.fake && is_named(h) && is_unopposed(h) && record.current &&
              (process[record.owner].state == STARTING || record.owner == h) ->
              record.current = 0; record.only_from = h; end_attempt() }
#endif
  /* A listed copy stands in the way of the owner's recovery. */
  :: d_step { is_unrecorded && record.current && record.owner == h && vm.state == GAVE_UP -> end_process(vm) }
  od
}

/* Faults. */

#define witnesses (is_witness(0) | is_witness(1) << 1 | is_witness(2) << 2)
#ifdef WITNESSES_FENCED_FIRST
#define may_fence true
#else
#define may_fence (!unnoticed || is_half(witnesses, store.voters & ~one(h)))
#endif

proctype Faults(byte h) {
end:
  do
  :: d_step { !calm && crashes < CRASHES && h < HONEST ->
              crashes++; end_process(vm); forget_view(); me.attached = 0; me.late_refusal = 0;
#ifdef POSITION_ONLY_IN_MEMORY
              me.in_store = 1; me.in_spare = 1
#endif
            }
  :: d_step { !calm && wipes < WIPES && h < HONEST && has_run(h) ->
              wipes++; renounce(); forget_view(); me.attached = 0; me.in_store = 1; me.in_spare = swaps < SWAPS }
  /* A host that remembers nothing may as well be off. Removing an empty host has the same effect on the voters. */
  :: d_step { !calm && fences < FENCES && !is_fenced(h) && !me.attached && vm.state == ABSENT && !view.stamp &&
              may_fence ->
              fences++; unlist(h); store.hosts = store.hosts & ~one(h); store.voters = store.voters & ~one(h) }
  od
}

inline swap() {
  swaps++;
  swap_disks();
  each_host(j = agent[i].in_store; agent[i].in_store = agent[i].in_spare; agent[i].in_spare = j);
  /* The spare disk no longer matters, so states that differ only there are made one. */
  when(swaps == SWAPS, copy_disk(spare, no_disk); each_host(agent[i].in_spare = 0))
}

#define would_witness(h) (h < HONEST && !agent[h].in_spare && !has(spare.earlier, agent[h].generation))
#ifdef FEW_WITNESSES
#define enough_witnesses true
#else
#define enough_witnesses is_half(would_witness(0) | would_witness(1) << 1 | would_witness(2) << 2, spare.voters)
#endif
#define may_swap (!calm && backups > 0 && swaps < SWAPS)

/* Each backup replaces the spare disk. Then come a restore, a rollback that nobody announces, and a mere restart. */
proctype Disks() {
end:
  do
  :: d_step { !calm && backups < BACKUPS && swaps < SWAPS && backups <= swaps ->
              backups++;
              back_up();
              each_host(agent[i].in_spare = agent[i].in_store })
  :: d_step { may_swap -> swap(); begin_generation() }
  :: d_step { may_swap && enough_witnesses -> swap(); begin_timeline(); unnoticed = true }
  :: d_step { !calm && restarts < RESTARTS -> restarts++; begin_timeline() }
  od
}

#ifdef LIAR
#include "liar.pml"
#endif

/* The promises. */

#ifdef COUNT_FAKES
#define counts(h) runs(h)
#else
#define counts(h) (runs(h) && !process[h].fake)
#endif
#define serves(h) (agent[h].attached && record.current && runs(h) && owns(record, h))
#define right_copy(h) (!serves(h) || (process[h].fake == store.fake && (store.owed & ~process[h].writes) == 0))
#define is_unrelated(h) (!names(h) && process[h].state == ABSENT && listed[h].state == ABSENT)
/* Half of the voters are not a majority, so it takes a fence or the host's return. */
#define too_few_voters (!has_majority && has(store.voters, away) && count(store.voters) <= 2)

proctype Checker() {
  bool reached;
end:
  do
  :: d_step { counts(0) + counts(1) + counts(2) > 1 -> forbid(ran_twice, true) }
  :: d_step { !(right_copy(0) && right_copy(1) && right_copy(2)) -> forbid(wrong_copy, true) }
#ifdef WITNESS
  :: d_step { (taken & (WITNESS)) == (WITNESS) -> forbid(reached, true) }
#endif
#ifdef PROGRESS
  :: d_step { !calm && is_unrelated(0) -> calm = true; away = 0 }
  :: d_step { !calm && is_unrelated(1) -> calm = true; away = 1 }
  :: d_step { !calm && is_unrelated(2) -> calm = true; away = 2 }
  :: d_step { !calm -> calm = true }
  :: timeout -> d_step { forbid(stuck, !(serves(0) || serves(1) || serves(2) || too_few_voters)) }; break
#endif
  od
}

init {
  byte h;
  atomic {
    store.hosts = one(KNOWN) - 1;
    record_majority();
    record.current = 1; record.only_from = NOBODY; record.stamp = 1; record.epoch = 1;
    process[0].state = RUNNING; process[0].stamp = 1; process[0].epoch = 1;
    for (h : 0 .. HONEST - 1) {
      me.in_store = 1;
      when(h < KNOWN, me.attached = 1; receive_view());
      run Session(h); run Source(h); run Destination(h); run Owner(h); run Controller(h); run Operator(h); run Faults(h)
    };
#ifdef LIAR
    run Liar(); run Faults(THE_LIAR);
    for (h : 1 .. HIGHEST_LIE) { run LiarWithCopy(1, h); run LiarWithCopy(2, h) };
    for (h : 0 .. 2 * SWAPS) { run LiarWithPosition(h) };
#endif
    run Planner(); run Disks(); run Checker()
  }
}
