# A throttle outlived its ceiling

**How it showed.** An operator set the ceiling to 0, and the guest stayed throttled by 75%.

**Cause.** The ceiling was applied only between rounds, and under a low cap a round can take minutes.

**Fix.** It is applied whenever the attempt is looked at. The process also takes the command at once, and not behind those that
wait for a device.

**Tests.** The script, which now allows the guest to lose minutes, since it needs a throttle that lasts.

**Cost.** None.
