/* The journal of simulation/journal/journal.h, for one VM, on claims that exclude nobody.

   Any host may start the VM at any time, and any copy may be claimed again. So this covers false fences, lost records
   and an operator's wrong word, and several copies may run. claims.pml shows when only one does.
   An agent may die between a claim and telling its process. A process's write may land after the process has ended.

   One write is followed, and it may be any. lost_write: a copy answers a request without that write, although the
   write had been confirmed before the request was made. A read that shows the write confirms it too.

   Not modelled: a journal's parts and their emptying; other VMs of the same name; peers that write no claims; and
   journals from the store.

   WITNESS fails on purpose. The other switches leave out a part of the rule. */

#define HOSTS 2
#ifndef CLAIMS
#define CLAIMS 5
#endif

mtype = { absent, starting, arriving, running, gave_up, nothing, without, with };

/* By claim. Its first holder and its second, each as one more than the host, while that process lives. */
byte first[CLAIMS + 1], second[CLAIMS + 1];
mtype journal[CLAIMS + 1] = nothing, arrival[CLAIMS + 1] = nothing;
byte newest;

typedef VmProcess {
  mtype state = absent;
  bool has_write;
  mtype arrived = nothing; /* Standing.arrival */
  byte arrived_in;         /* The claim that holds its arrival. */
  byte told;               /* The newest claim that it knows to be its own. */
  byte own_journal;
  byte search_at, search_floor;
  mtype to_write = nothing, written = nothing;
  bool owes_write          /* For the checker: the write had been confirmed when this round began. */
}
VmProcess process[HOSTS];

/* A write that was under way when its process ended, or left its journal. */
byte late_journal;
mtype late_content = nothing;

bool applied, confirmed, lost_write, witnessed;
hidden byte i;

#define vm process[h]
#define peer process[1 - h]
#define ME (h + 1)
#define content(p) (p.has_write -> with : without)
#define searching (vm.search_at > vm.search_floor)
#define can_claim (newest < CLAIMS)

inline claim() { newest++; first[newest] = ME }
inline end_search() { vm.search_at = 0; vm.search_floor = 0 }

inline drop_round() {
  if
  :: vm.to_write != nothing -> late_journal = vm.own_journal; late_content = vm.to_write
  :: else
  fi;
  vm.to_write = nothing; vm.written = nothing; vm.owes_write = false
}

inline end_process() {
  drop_round(); end_search();
  for (i : 1 .. CLAIMS) { first[i] = (first[i] == ME -> 0 : first[i]); second[i] = (second[i] == ME -> 0 : second[i]) };
  vm.state = absent; vm.has_write = false; vm.arrived = nothing; vm.arrived_in = 0; vm.told = 0; vm.own_journal = 0
}

#ifdef ARRIVAL_IN_ANY_CLAIM
#define takes_over true
#else
#define takes_over (second[newest - 1] == ME)
#endif
#ifdef MOVES_IN_DOUBT
#define may_move true
#else
#define may_move (!searching)
#endif

active [HOSTS] proctype Agent() {
  byte h = _pid;
end:
  do
  :: d_step { vm.state == absent && can_claim ->
              claim(); vm.state = starting; vm.told = newest; vm.search_at = newest - 1 }
  :: d_step { (vm.state == running || vm.state == gave_up) && can_claim ->
              claim(); vm.state = running;
              if
              :: takes_over && vm.arrived != nothing -> arrival[newest] = vm.arrived; vm.arrived_in = newest
              :: else
              fi }
  :: d_step { vm.state == running && first[newest] == ME && peer.state == absent && can_claim ->
              claim(); second[newest] = 2 - h; peer.state = arriving }
  /* The pause and the grant. Commands are in order, so the process has been told of the claim for both. */
  :: d_step { vm.state == running && peer.state == arriving && second[vm.told] == 2 - h && may_move ->
              vm.state = gave_up; peer.state = running; peer.has_write = vm.has_write; peer.arrived = content(vm) }
  :: d_step { vm.state != absent -> end_process() }
  od
}

#define stored (journal[vm.search_at] != nothing -> journal[vm.search_at] : arrival[vm.search_at])
#if defined(NO_LOOK)
#define is_unopposed true
#elif defined(READS_DO_NOT_LOOK)
#define is_unopposed (vm.told == newest || vm.written == without)
#else
#define is_unopposed (vm.told == newest)
#endif

inline hear_of(n) {
  if
  :: n == vm.told + 1 || (vm.told == 0 && vm.arrived_in == n)
  :: else -> drop_round();
#ifndef KEEPS_JOURNAL_ACROSS_GAP
             vm.own_journal = 0;
#endif
#ifndef NO_SEARCH_OF_GAP
             vm.search_floor = (searching -> vm.search_floor : vm.told); vm.search_at = n - 1
#endif
  fi;
  vm.told = n; vm.arrived = nothing
}
#define is_news(n) ((vm.state == running || vm.state == gave_up) && n > vm.told && n <= newest && first[n] == ME)

active [HOSTS] proctype Process() {
  byte h = _pid - HOSTS;
end:
  do
  :: d_step { is_news(2) -> hear_of(2) }
  :: d_step { is_news(3) -> hear_of(3) }
  :: d_step { is_news(4) -> hear_of(4) }
  :: d_step { is_news(5) -> hear_of(5) }
#if CLAIMS > 5
  :: d_step { is_news(6) -> hear_of(6) }
#endif
  :: d_step { searching ->
              if
              :: stored == nothing -> vm.search_at--
              :: stored != nothing && vm.state == starting -> vm.has_write = stored == with; end_search()
              :: stored != nothing && vm.search_at == vm.arrived_in && journal[vm.search_at] == nothing -> end_search()
              :: else -> end_process()
              fi }
  :: d_step { vm.state == starting && !searching -> vm.state = running }
  :: d_step { vm.state == running && !applied -> applied = true; vm.has_write = true }
  /* A round: its entry is made, written, and then followed by a look. */
  :: d_step { vm.state == running && vm.told && !searching && vm.to_write == nothing && vm.written == nothing ->
              vm.to_write = content(vm); vm.owes_write = confirmed;
              vm.own_journal = (vm.own_journal -> vm.own_journal : vm.told) }
  :: d_step { vm.to_write != nothing ->
              journal[vm.own_journal] = vm.to_write; vm.written = vm.to_write; vm.to_write = nothing }
  :: d_step { vm.written != nothing && is_unopposed ->
              lost_write = vm.owes_write && vm.written == without; assert(!lost_write);
#ifdef WITNESS
              witnessed = vm.owes_write && vm.arrived_in && vm.told > vm.arrived_in; assert(!witnessed);
#endif
              confirmed = confirmed || vm.written == with; vm.written = nothing; vm.owes_write = false }
  :: d_step { h == 0 && late_content != nothing ->
              journal[late_journal] = late_content; late_journal = 0; late_content = nothing }
  od
}
