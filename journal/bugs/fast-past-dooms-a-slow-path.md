# A fast migration doomed a later one on a slow path

**How it showed.** After one fast migration, an easy VM was stopped eight times on a 10 Mbit/s path, and refused with
`pause_budget`.

**Cause.** A pause was predicted from the best rate that the host had ever sent, on any path.

**Fix.** Once a path has been measured, the prediction uses that path's own best rate, or what the host is sending now.

That was not enough. A window that begins large gets a burst through the shaper, so the path's best was three times its
rate. The first pause overran, and once a guest had one allowance for all that it loses, there was none left to throttle it
with. So a path's best leaves out its start, and no guess exceeds what that path last carried with a reservation.
With true rates, a throttle of 75% then used up the allowance on three slow rounds. Where rounds are that long, it now begins at 94%.

**Tests.** `fast-past-dooms-a-slow-path.py`.
