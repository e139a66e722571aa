/* The acknowledgment protocol of docs/design.md, in both its versions, for one migration.

   Safety (promise 1): the VM is handed over only if, when its devices entered stop-copy, the destination had
   loaded all the initial state that they had declared.
   Progress: once devices stop regrowing, the VM is handed over.

   A device's stream is counted in batches of initial state, so an offset is a number of batches. An answer, once
   sent, may arrive at any time and many times, even during a later attempt.

   LEGACY_SOURCE and LEGACY_DESTINATION choose the peers. WITNESS fails on purpose once the rare steps have been
   taken, to show that they can be. Every other switch is a mistake that test_models.py expects to be caught. */

#ifndef DEVICES
#define DEVICES 2
#endif
#ifndef REGROWTHS
#define REGROWTHS 3
#endif
/* Attempts that fail for some other reason, at any moment before the handover. */
#ifndef FAILURES
#define FAILURES 1
#endif
#define ATTEMPTS (1 + FAILURES + REGROWTHS)

#if defined(LEGACY_SOURCE) || defined(LEGACY_DESTINATION)
#define LEGACY_WIRE
#endif

/* Between PAUSING and QUIESCED the source has decided to pause, and devices can still regrow. */
mtype = { PRECOPY, PAUSING, QUIESCED, STOP_COPY, HANDED_OVER };
mtype phase = PRECOPY;
byte attempt, regrowths, failures;
bool undone_a_pause, ignored_an_answer;

typedef Device {
  byte declared; /* The truth, which only the source's device knows. */
  byte known;    /* What the source's agent has heard of it. */
  byte request;  /* The latest request's offset, which serves as its number too; or the marker's. 0 is none. */
  bool answered;
  byte met;      /* The newest batch that the destination's device has met. */
  byte loaded;
  byte requests; /* A bit for each request of this attempt. */
  byte answers[1 + FAILURES] /* A bit for each answer that was sent, by attempt. */
}
Device device[DEVICES];
/* The one anonymous acknowledgment. Like every frame, it names its attempt. */
bool legacy_ack[ATTEMPTS];

/* Whether the destination had loaded everything at the moment of switchover. */
bool was_loaded;

#if DEVICES == 2
#define every(holds) (holds(0) && holds(1))
#else
#define every(holds) (holds(0) && holds(1) && holds(2))
#endif
#define is_loaded(d) (device[d].loaded == device[d].declared)
#define is_known(d) (device[d].known == device[d].declared)
#define is_requested(d) (device[d].request == device[d].known)
#define is_answered(d) (device[d].answered)
#define is_unmarked(d) (device[d].request == 0 && device[d].known > 0)
#define loaded_to_marker(d) (device[d].request > 0 && device[d].loaded >= device[d].request)
#define met_everything(d) (device[d].met == device[d].declared)
#define ends_at_marker(d) (device[d].met == device[d].request)
#define copying (phase == PRECOPY || phase == PAUSING)

hidden byte i;

inline begin_attempt() {
  phase = PRECOPY;
  was_loaded = false;
  for (i : 0 .. DEVICES - 1) {
    device[i].declared = 1; device[i].known = 0; device[i].request = 0; device[i].answered = false;
    device[i].met = 0; device[i].loaded = 0; device[i].requests = 0
  }
  skip
}

inline retry() { attempt++; begin_attempt() }

#define dev device[d]

proctype SourceDevice(byte d) {
end:
  do
  :: d_step { copying && regrowths < REGROWTHS -> regrowths++; dev.declared++ }
  /* The agent hears of it later. On the reusable wire that makes a new request at once. */
  :: d_step { copying && !is_known(d) ->
              dev.known = dev.declared;
#ifndef LEGACY_WIRE
              dev.request = dev.known; dev.answered = false; dev.requests = dev.requests | 1 << dev.request
#endif
            }
  od
}

proctype DestinationDevice(byte d) {
end:
  do
  :: d_step { phase != HANDED_OVER && dev.met == dev.loaded && dev.met < dev.declared -> dev.met++ }
  :: d_step { phase != HANDED_OVER && dev.loaded < dev.met -> dev.loaded++ }
  od
}

#ifdef ANSWER_ON_ARRIVAL
#define ready dev.met
#else
#define ready dev.loaded
#endif
#define has(bits, n) ((bits) >> (n) & 1)
#define was_sent has(dev.answers[made_in], number)

#if defined(ACCEPT_STALE_ANSWERS)
#define is_latest (made_in == attempt)
#elif defined(ACCEPT_EARLIER_ATTEMPTS)
#define is_latest (number == dev.request)
#else
#define is_latest (made_in == attempt && number == dev.request)
#endif

/* The life of one request: the destination echoes it, and the source's ledger judges the echo. */
proctype Request(byte d; byte made_in; byte number) {
end:
  do
  :: d_step { made_in == attempt && has(dev.requests, number) && ready >= number && !was_sent ->
              dev.answers[made_in] = dev.answers[made_in] | 1 << number }
  :: d_step { was_sent && dev.request > 0 && is_latest && !dev.answered -> dev.answered = true }
#ifdef WITNESS
  :: d_step { was_sent && !is_latest && !ignored_an_answer -> ignored_an_answer = true }
#endif
  od
}

proctype Markers() {
end:
  do
  /* A legacy source sends them as early as it can, and a new one as late as it can: any moment is allowed here. */
  :: d_step { phase == PRECOPY && every(is_unmarked) ->
              for (i : 0 .. DEVICES - 1) { device[i].request = device[i].known }; skip }
  :: d_step { every(loaded_to_marker) && !legacy_ack[attempt] -> legacy_ack[attempt] = true }
  :: d_step { legacy_ack[attempt] && !every(is_answered) ->
              for (i : 0 .. DEVICES - 1) { device[i].answered = true }; skip }
#if !defined(LEGACY_SOURCE) && !defined(KEEP_VOIDED_ACK)
  /* Regrowth after the markers voids the only acknowledgment that this attempt will get. */
  :: d_step { phase == PRECOPY && device[0].request > 0 && !every(is_requested) -> retry() }
#endif
  od
}

#if defined(LEGACY_SOURCE) || defined(KEEP_VOIDED_ACK)
#define gate_open every(is_answered)
#else
#define gate_open (every(is_answered) && every(is_requested))
#endif

#ifdef SKIP_SECOND_CHECK
#define still_open true
#else
#define still_open gate_open
#endif

/* A new destination refuses a legacy source whose stream held initial state beyond a marker. */
#if defined(LEGACY_SOURCE) && !defined(LEGACY_DESTINATION) && !defined(TRUST_LEGACY_SOURCE)
#define acceptable every(ends_at_marker)
#else
#define acceptable true
#endif

proctype Migration() {
  bool violated, stuck, reached;
  do
  :: d_step { phase == PRECOPY && gate_open -> phase = PAUSING }
  /* `paused` carries every device's last status, so no regrowth is unheard of by then. */
  :: d_step { phase == PAUSING && every(is_known) -> phase = QUIESCED }
  /* With the gate shut the source may wait here for the new answer, or resume. */
  :: d_step { phase == QUIESCED && !still_open -> phase = PRECOPY; undone_a_pause = true }
  :: d_step { phase == QUIESCED && still_open -> phase = STOP_COPY; was_loaded = every(is_loaded);
#ifndef LEGACY_SOURCE
              violated = !was_loaded; assert(!violated)
#endif
            }
  :: d_step { phase == STOP_COPY && every(is_loaded) && acceptable ->
              phase = HANDED_OVER; violated = !was_loaded; assert(!violated) }
  :: d_step { phase == STOP_COPY && every(met_everything) && !acceptable -> retry() }
  :: d_step { phase != HANDED_OVER && failures < FAILURES -> failures++; retry() }
  :: timeout ->
     d_step {
       stuck = phase != HANDED_OVER;
       assert(!stuck);
#ifdef WITNESS
       reached = undone_a_pause && ignored_an_answer;
       assert(!reached)
#endif
     };
     break
  od
}

init {
  byte d, made_in, number;
  atomic {
    begin_attempt();
    for (d : 0 .. DEVICES - 1) {
      run SourceDevice(d);
      run DestinationDevice(d);
#ifndef LEGACY_WIRE
      for (made_in : 0 .. FAILURES) {
        for (number : 1 .. 1 + REGROWTHS) { run Request(d, made_in, number) }
      }
#endif
    }
#ifdef LEGACY_WIRE
    run Markers();
#endif
    run Migration()
  }
}
