# A late drain emptied a host that had been given back

**How it showed.** A drain finished, and its host was given back with `undrain --drain`. An earlier try of the drain then
arrived, and emptied it again. A review of the earlier fix found it.

**Cause.** [The earlier fix](late-drain-undoes-a-named-undrain.md) left out drains that are over, and put that exception in
docs/cli.md.

**Fix.** Lifting any drain's cordon refuses a start from before it.

**Test.** The script of this name.

**Cost.** A colleague's drain of that host that is on its way just then is refused too.
