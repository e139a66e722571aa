# A slow device with more final state still kept the turn

**How it showed.** A review of [the first fix](long-pause-keeps-its-destinations-turn.md) found it. With 4 MiB to send after a stop of 10 s,
the slow VM could not be passed, and an easy one missed its deadline on an idle link.

**Cause.** The rule assumed that a long pause's bytes may come at any moment. But none come until its devices have stopped, and both hosts know from
the VM's spec how long that takes.

**Fix.** A pause does not count against another whose whole budget ends a second before that stop does. So the two never share the link, whatever
their size. Others now wait for at most a second and their own budget, beside the time for which the link is really in use.

**Cost.** It trusts the declared time. A device that stopped over a second sooner could have its bytes meet the other's pause. The simulated ones never do.

**Tests.** The script of this name, `PauseTurns.LetOthersPassAHeavyPause…`, and `Starvation.AVmDoesNotWaitWhileTheDevicesOfAHeavyPauseStop`, which covers the source's link too.
