/* Power fencing (src/control/power/fencer.h): one host with one VM and one power device, and two planners.

   The host may fall silent and come back at any moment, lose its power, and be turned on again. The device may fail
   any call, and a cut that it has been sent may arrive later or never. A planner may die, or be replaced while it is
   only paused, at every step. The brakes only ever forbid a cut, so they are left out.

   Time is left out too. The intent expires only once no planner may still send its cut and none is on its way, which is
   what the agents' deadline and kLongestDeviceDelay stand for.

   Each #ifdef is a mistake, which test_models.py expects to be caught. */

#ifndef FAULTS
#define FAULTS 4
#endif
#define LAST_RUN 3
#define LAST_TERM 2
#define MOST_CUTS 3

/* The world. */
bool powered = true;
bool runs_here = true;
bool runs_elsewhere;
byte cuts_on_their_way;
byte cuts_sent;
byte faults;

/* The store. */
byte host_run = 1;
bool silent;
bool fenced;
bool intent;
bool owns_vm = true;
byte term;

/* For each planner: it has an intent whose cut it may still send. */
bool may_send[2];

bool ran_twice, cut_a_returned_host, stuck, witnessed;
bool cut_came_late, planner_changed;

#define may_fail (faults < FAULTS)
#define is_quiet (cuts_on_their_way == 0 && !may_send[0] && !may_send[1])

#ifdef ONLY_ITS_AUTHOR_SETTLES_AN_INTENT
#define is_planner (term % 2 == me && !planner_changed)
#else
#define is_planner (term % 2 == me)
#endif
#ifdef INTENT_KEEPS_NOBODY_OUT
#define lets_in true
#else
#define lets_in (!intent)
#endif
#ifdef INTENT_EXPIRES_EARLY
#define may_expire true
#else
#define may_expire is_quiet
#endif
#ifdef FENCE_ANY_RUN
#define is_same_run true
#else
#define is_same_run (host_run == seen_run)
#endif
#define may_write (term == seen_term && silent && !fenced && is_same_run)

inline lose_power() {
  powered = false;
  runs_here = false
}

inline count_copies() {
  ran_twice = runs_here && runs_elsewhere;
  assert(!ran_twice)
}

inline send_cut() {
  cuts_on_their_way++;
  cuts_sent++;
  may_send[me] = false
}

active proctype Host() {
end:
  do
  :: d_step { may_fail && !silent -> faults++; silent = true }
  :: d_step { may_fail && powered -> faults++; lose_power() }
  :: d_step { !silent && !powered -> silent = true }
  :: d_step { may_fail && !powered -> faults++; powered = true; silent = true }
  /* The same run attaches again, or a new one begins and recovers the VM if that is still the host's. */
  :: d_step { silent && !fenced && runs_here && lets_in -> silent = false }
  :: d_step { silent && powered && host_run < LAST_RUN && lets_in ->
              host_run++; silent = false; fenced = false; runs_here = runs_here || owns_vm; count_copies() }
  od
}

active proctype Device() {
end:
  do
  :: d_step { cuts_on_their_way > 0 ->
              cuts_on_their_way--;
#ifndef ONLY_COUNT_COPIES
              cut_a_returned_host = !silent; assert(!cut_a_returned_host);
#endif
              lose_power() }
  :: d_step { may_fail && cuts_on_their_way > 0 -> faults++; cuts_on_their_way-- }
  od
}

active proctype Store() {
end:
  do
  :: d_step { intent && may_expire -> intent = false }
  :: d_step { term < LAST_TERM -> term++; planner_changed = planner_changed || intent }
  :: d_step { fenced && owns_vm -> owns_vm = false; runs_elsewhere = true; count_copies();
#ifdef WITNESS
              witnessed = cut_came_late && planner_changed; assert(!witnessed)
#endif
            }
  /* A host that is off is fenced in the end, whatever became of the planners and their cuts. */
  :: atomic { timeout && !powered && owns_vm -> stuck = true; assert(!stuck) }
  od
}

proctype Planner(byte me) {
  byte seen_run, seen_term;
  /* No earlier cut was pending when it stored its intent, and the device has confirmed its own. */
  bool confirmed;

end_idle:
  atomic { is_planner && silent && !fenced && (!powered || cuts_sent < MOST_CUTS) ->
           seen_run = host_run; seen_term = term; confirmed = false }

read:
  if
  :: !powered -> goto fence
  :: powered
#ifdef SILENCE_MEANS_OFF
  :: d_step { may_fail -> faults++ } -> goto fence
#else
  :: d_step { may_fail -> faults++ } -> goto give_up
#endif
  fi;

#ifdef CUT_BEFORE_INTENT
  d_step { send_cut() }
#endif
  if
  :: d_step { may_write && cuts_sent < MOST_CUTS -> confirmed = !intent; intent = true; may_send[me] = true }
  :: !(may_write && cuts_sent < MOST_CUTS) -> goto give_up
  fi;

  if
  :: d_step { send_cut() }
  :: d_step { may_fail -> faults++ } -> goto give_up
  fi;

  /* The agent succeeds once the device has acted, or it fails, or the planner dies. */
  if
  :: cuts_on_their_way == 0 && !powered
#ifdef NO_READING_BACK
  :: goto fence
#endif
  :: d_step { confirmed = false; cut_came_late = cut_came_late || cuts_on_their_way > 0 }
  :: d_step { may_fail -> faults++ } -> goto give_up
  fi;
  goto read;

fence:
  if
  :: d_step { may_write -> fenced = true;
#ifdef ANY_FENCE_ENDS_THE_INTENT
              confirmed = true;
#endif
              intent = intent && !confirmed }
  :: !may_write
  :: d_step { may_fail -> faults++ }
  fi;

give_up:
  may_send[me] = false;
  goto end_idle
}

init {
  atomic { run Planner(0); run Planner(1) }
}
