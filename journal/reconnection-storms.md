# Getting 40,000 hosts attached, and attached again

**The problem.** 1,000 hollow hosts worked at once. At 10,000, on a machine at load 90, 5,881 hosts attached in the first
10 s and 375 in the next 50. Half the controllers' time was in OpenSSL: they began every handshake at once, each caller
timed out and called again, the store's stream starved, controllers took each other for dead, and that moved more hosts.

## What was tried, in order

The shared machine's load swung between 60 and 370, so small differences there mean nothing. Full-size runs were on an
idle machine of 32 cores.

| Change | Result |
| --- | --- |
| Turn off Abseil's deadlock detector (5 to 8% of profiles) | Gone from the profile. Kept |
| jemalloc or mimalloc (glibc's allocator was 25% of a profile, jemalloc is 9 to 12%) | 2,000 attachments cost a controller 11.4 s with glibc, 13.0 with jemalloc, 14.0 with mimalloc: noise. Kept jemalloc, on the profile alone |
| No TLS session tickets | 14.8 s against 12.8: noise, and it needs a global OpenSSL setting. Dropped |
| Hosts spread their calls, back off after timeouts, and are told a fallback controller, which saves a redirect | Still collapsed at 10,000 |
| A hollow process makes six calls to a controller at a time (`switchboard.h`) | 10,000 attached in 35 s; takeover 16.9 s at load 75 |
| A turnstile in front of gRPC: eight connections, then wait for a call to ourselves | **Full size, run 1: never started.** Attachments fell to 30 to 130 a second |
| The turnstile's own call gets a private connection; first come, first served unless the line is long; idle hosts send one heartbeat in 10 s; one gRPC poller for each hollow process | **Run 2: started, but was cut off unfinished at 540 s.** 13 cores in use with nothing happening, 40% of the controllers' share in waking threads |
| Heartbeats go out in batches, and hollow hosts wake on a grid | **Run 3: exit 0 in 427 s.** API p99 525 ms, takeover 110 s: both miss |
| Above 10,000 hosts, a controller's heartbeats to idle hosts slow to one in 8 s | Not measured at full size |

The switchboard is honest only as far as it stands in for each host having its own CPU. It also holds back the crowd that
a controller meets (to 120 calls at once at full size), so the turnstile has not been shown to withstand a real one.

## Wrong guesses

- *That handshakes were the whole cost.* With the machine far from saturated, attachments still slowed as hosts were
  added. gRPC 1.51's poller takes one socket event, wakes another thread to take the next, and goes to work. So a process
  hears events no faster than the kernel wakes threads, whatever its cores, and far slower on a busy machine. This is
  inferred from profiles and from rates that follow the load, not measured directly.
- *That newest-first was always right for a line.* The turnstile's own call was stuck at the bottom of it, and so timed out
  each time: exactly 32 connections a second got in.
- *That sending a heartbeat is cheap.* `strace` showed as many reads as writes, twice as many as messages heard. It fits
  gRPC answering each message with a window update. So a controller heard 6,000 events a second, not the 1,250 planned.

## What to try next

Measure the last change. Then serve hosts from one completion queue with a single polling thread, with handshakes kept off
it; or a newer gRPC; or, with no code at all, eight to sixteen controllers.
