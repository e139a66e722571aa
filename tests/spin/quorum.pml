/* The quorum of hosts that rules out a rollback which nobody announced (src/control/hosts/quorum.h), for one VM.

   generations.pml assumes that enough hosts witness a rollback. This model has the rule that makes them do so. Hosts
   join, crash, lose their disks, are fenced and come back, and the planner chooses any voters at any time. The store's
   disk is copied once, and is later put back. A host that would show the rollback stays away, since generations.pml
   takes over when it attaches.

   The model's VM stands for whatever depends on a write that a majority of the voters have synced. It has no claims, and
   waits for that sync, so a rollback that the rule misses shows as a second copy. A real VM has claims, and does not wait.

   Safety: at most one host runs the VM. No host that can be reached need know of one that joined, or came back from a
   fence, after the copy was made. So a copy on such a host is not counted if the store has since heard every host that it
   has in service, or if that host came back and started its own VM.

   A position is reduced to whether it is beyond the copy. A crash leaves a host only what it was asked to sync.

   WITNESS fails on purpose once a VM has moved under new voters. The other switches are mistakes, or assumptions that
   are dropped, which test_models.py expects to be caught. */

#ifndef HOSTS
#define HOSTS 4
#endif
/* Those that the store has at first. The others may join. */
#ifndef KNOWN
#define KNOWN HOSTS
#endif
#ifndef FENCES
#define FENCES 3
#endif
#ifndef WIPES
#define WIPES 1
#endif
/* Choices of new voters. */
#ifndef CHOICES
#define CHOICES 1
#endif
/* Of a controller, apart from the one that the rollback causes. */
#ifndef RESTARTS
#define RESTARTS 0
#endif

#define one(h) (1 << (h))
#define has(set, h) (((set) >> (h)) & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define when(condition, action) if :: (condition) -> action :: else fi

typedef Disk {
  byte in_service, fenced, retired, removed, voters, next, synced, owner;
  bool asked;
  bool taken;     /* The VM has a new owner, and the voters have yet to witness that. */
  bool run_held   /* The owner's present run has held the VM. */
}
Disk store, spare;
bool confirmed = true, heard_all, copied, rolled_back, changed_voters;
byte attended, attended_blank;
/* Whether the store has been written since the copy, and whether it had been when the voters were asked to sync. */
bool written, asked_beyond;

/* Sets of hosts. */
byte runs, remembers, beyond, unsynced;
byte fences, wipes, choices, restarts, retirements;

#ifdef FENCE_TAKES_VOTE
#define counted(set) ((set) & ~store.fenced)
#else
#define counted(set) ((set) & ~store.retired)
#endif
#define is_majority(set, of) (counted(of) == 0 || 2 * count((set) & counted(of)) > count(counted(of)))
#define speaks_for_pair(set, of) (count(of) == 2 && ((set) & (of)) != 0 && ((of) & ~(set) & ~store.fenced) == 0)
#ifdef HALF_IS_ENOUGH
/* Half of the voters witness a fence, which then leaves the others a majority. */
#define have_witnessed(of) (2 * count(store.synced & (of)) >= count(of))
#define have_attended(of) (is_majority(attended, of) || \
    (2 * count(attended & (of)) >= count(of) && is_majority(attended, (of) & ~store.fenced)))
#define is_fit(set) true
#else
#define left(set) ((set) & ~store.removed & ~store.retired)
#define have_witnessed(of) (is_majority(store.synced, of) || speaks_for_pair(store.synced, of) || \
    (count(left(of)) == 1 && (left(of) & store.synced) != 0))
#if defined(FENCE_TAKES_VOTE) || defined(RETIRED_NEED_NOT_ATTEND)
#define have_attended(of) is_majority(attended, of)
#else
#define have_attended(of) ((of) == 0 || 2 * count(attended & (of)) > count(of))
#endif
#define is_fit(set) (count(set) % 2 == 1 || (count(set) == 2 && (set) == store.in_service))
#endif

inline copy_disk(to, from) {
  to.in_service = from.in_service; to.fenced = from.fenced; to.retired = from.retired; to.voters = from.voters;
  to.next = from.next; to.synced = from.synced; to.owner = from.owner; to.asked = from.asked; to.taken = from.taken;
  to.run_held = from.run_held; to.removed = from.removed
}

inline note_change() {
#ifdef WITNESS
  changed_voters = true;
#endif
  skip
}
inline write() { written = copied && !rolled_back }
inline ask() { write(); store.asked = true; store.synced = 0; asked_beyond = written }
inline begin_timeline() { confirmed = false; attended = 0; attended_blank = 0 }

inline crash(host) {
  runs = runs & ~one(host);
  unsynced = unsynced & ~one(host);
  when(store.owner == host, store.run_held = false);
  when(spare.owner == host, spare.run_held = false)
}

#define is_witness (rolled_back && has(beyond | unsynced, h))
#define is_attached (has(store.in_service, h) && !is_witness)
#ifdef ANY_OWNER_RESTARTS
#define is_exempt true
#else
#define is_exempt store.run_held
#endif
#ifdef START_BEFORE_WITNESSED
#define may_start (confirmed || is_exempt)
#else
#define may_start (!store.taken && (confirmed || is_exempt))
#endif
/* An attempt to make up for MIGRATIONS: after a rollback, an owner waits for every host unless no disk was lost. */
#ifdef BLANK_OWNER_WAITS
#define waits_for_all (rolled_back && wipes > 0 && (store.in_service & (beyond | unsynced)) != 0)
#else
#define waits_for_all false
#endif
#ifdef ANY_VOTER_RETIRES
#define may_retire true
#else
#define may_retire (!has(store.voters, h) || count(left(store.voters) & ~one(h)) > 1 || count(store.voters) == 2)
#endif
#ifdef BLANK_HOSTS_VOTE
#define votes true
#else
#define votes has(remembers, h)
#endif

proctype Host(byte h) {
end:
  do
  /* A host that was fenced, or that the store lacks, joins. */
  :: d_step { !is_witness && !has(store.in_service | store.retired, h) ->
              write(); store.in_service = store.in_service | one(h); store.fenced = store.fenced & ~one(h);
              store.removed = store.removed & ~one(h) }
  /* A host that has lost its position gets one that counts only where a rollback has been ruled out. */
#ifdef ANY_POSITION_COUNTS
  :: d_step { is_attached && !has(remembers, h) ->
#else
  :: d_step { is_attached && !has(remembers, h) && confirmed ->
#endif
              remembers = remembers | one(h); when(written, beyond = beyond | one(h)) }
  :: d_step { is_attached && !confirmed && votes && !has(attended, h) -> attended = attended | one(h) }
  :: d_step { is_attached && !confirmed && !votes && !has(attended_blank, h) && (!has(runs, h) || store.owner == h) ->
              attended_blank = attended_blank | one(h) }
  :: d_step { is_attached && confirmed && store.asked && !has(store.synced, h) &&
              (has(store.voters | store.next, h) || (count(store.voters) == 2 && store.taken && store.owner == h)) ->
              store.synced = store.synced | one(h); remembers = remembers | one(h);
#ifndef NO_SYNC
              when(asked_beyond, beyond = beyond | one(h))
#endif
            }
  /* The owner starts the VM; its process dies; and the planner gives it a fenced host's VM. */
  :: d_step { is_attached && store.owner == h && !has(runs, h) && may_start && !waits_for_all ->
              write(); runs = runs | one(h); store.run_held = true; when(written, unsynced = unsynced | one(h));
#ifdef WITNESS
              bool reached = changed_voters && h != 0; assert(!reached)
#endif
            }
  :: d_step { has(runs, h) -> runs = runs & ~one(h) }
  :: d_step { is_attached && has(store.fenced, store.owner) ->
              store.owner = h; store.taken = true; store.run_held = false; ask() }
#ifdef WITNESSED_MIGRATIONS
  /* A migration: the VM runs on its destination only once the voters have synced that it may. Only some bounds have it. */
  :: d_step { is_attached && store.owner != h && has(runs, store.owner) && has(store.in_service, store.owner) &&
              !rolled_back ->
              write(); when(written, unsynced = unsynced | one(store.owner));
              runs = runs & ~one(store.owner); store.owner = h; store.taken = true; store.run_held = false; ask() }
#endif
#ifdef MIGRATIONS
  /* A mistake: only its two hosts witness a migration. They are taken to sync it at once. */
  :: d_step { is_attached && !rolled_back && store.owner != h && has(runs, store.owner) ->
              write(); when(written, beyond = beyond | one(h) | one(store.owner));
              runs = runs & ~one(store.owner) | one(h); store.owner = h }
#endif

  :: d_step { (has(runs | unsynced, h) || (store.owner == h && store.run_held)) -> crash(h) }
  /* Its VM may run on. */
  :: d_step { wipes < WIPES && has(remembers, h) ->
              wipes++; remembers = remembers & ~one(h); beyond = beyond & ~one(h); unsynced = unsynced & ~one(h);
              when(store.owner == h, store.run_held = false); when(spare.owner == h, spare.run_held = false) }
  :: d_step { fences < FENCES && has(store.in_service, h) ->
              fences++; crash(h); write();
              store.in_service = store.in_service & ~one(h); store.fenced = store.fenced | one(h) }
#ifdef REMOVALS
  :: d_step { has(store.fenced & ~store.retired, h) ->
              write(); store.retired = store.retired | one(h);
#ifdef REMOVED_ARE_WIPED
              remembers = remembers & ~one(h); beyond = beyond & ~one(h)
#endif
            }
#endif
#ifdef RETIREMENTS
  /* An empty host is removed without a fence. The last voter is left alone only in a pair. */
  :: d_step { confirmed && has(store.in_service, h) && store.owner != h && retirements < RETIREMENTS && may_retire ->
              retirements++; write(); store.in_service = store.in_service & ~one(h);
              store.removed = store.removed | one(h) }
#endif
#ifdef REMOVALS_AFTER_ROLLBACK
  :: d_step { rolled_back && has(store.fenced & ~store.retired, h) -> store.retired = store.retired | one(h) }
#endif
  od
}

#ifdef NEXT_VOTERS_NEED_NOT_ATTEND
#define has_majority have_attended(store.voters)
#else
#define has_majority (have_attended(store.voters) && have_attended(store.next))
#endif
#define has_heard_all ((store.in_service & ~attended & ~attended_blank) == 0 && \
    (attended != 0 || (store.voters & store.in_service) == 0))

proctype Controller() {
end:
  do
  :: d_step { !confirmed && has_majority -> confirmed = true; attended = 0; attended_blank = 0 }
  :: d_step { !confirmed && !has_majority && has_heard_all ->
              confirmed = true; heard_all = rolled_back; attended = 0; attended_blank = 0 }
  :: d_step { confirmed && store.asked && have_witnessed(store.voters) &&
              (store.taken || have_witnessed(store.next)) ->
              write(); store.taken = false;
              when(store.next && have_witnessed(store.next),
                   store.voters = store.next; store.next = 0; note_change());
              when(!store.next, store.asked = false; store.synced = 0; asked_beyond = false) }
  /* One of a pair and the host that is to run the VM, which may be the same, are witness enough. */
  :: d_step { confirmed && store.taken && count(store.voters) == 2 && (store.synced & store.voters) != 0 &&
              has(store.synced, store.owner) ->
              write(); store.taken = false }
  :: d_step { restarts < RESTARTS -> restarts++; write(); begin_timeline() }
  :: d_step { !copied -> copied = true; copy_disk(spare, store) }
  :: d_step { written -> rolled_back = true; written = false; asked_beyond = false; copy_disk(store, spare);
              spare.voters = 0; spare.next = 0; spare.synced = 0; spare.asked = false; spare.taken = false;
              spare.run_held = false; begin_timeline() }
  od
}

proctype Choice(byte set) {
end:
  do
  :: d_step { confirmed && choices < CHOICES && set != store.voters && (set & ~store.in_service) == 0 &&
              is_fit(set) ->
              choices++;
#ifdef VOTERS_CHANGE_AT_ONCE
              store.voters = set; write()
#else
              store.next = set; ask()
#endif
            }
  od
}

#ifdef COUNT_UNKNOWN_HOSTS
#define counts runs
#else
#define unknown_hosts ((heard_all -> ~spare.in_service : spare.fenced & one(spare.owner)) & ~one(store.owner))
#define counts (runs & ~unknown_hosts)
#endif

proctype Checker() {
  bool ran_twice;
end:
  d_step { count(counts) > 1 -> ran_twice = true; assert(!ran_twice) }
}

init {
  byte i;
  atomic {
    store.in_service = one(KNOWN) - 1;
    store.voters = (is_fit(store.in_service) -> store.in_service : store.in_service >> 1);
    store.run_held = true;
    remembers = store.in_service; runs = 1;
    for (i : 0 .. HOSTS - 1) { run Host(i) };
    for (i : 1 .. one(HOSTS) - 1) { run Choice(i) };
    run Controller(); run Checker()
  }
}
