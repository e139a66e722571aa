# A fast migration doomed a later one on a slow path

**How it showed.** After one fast migration, an easy VM was stopped eight times on a 10 Mbit/s path, and refused with
`pause_budget`.

**Cause.** A pause was predicted from the best rate that the host had ever sent, on any path.

**Fix.** Once a path has been measured, the prediction uses that path's own best rate, or what the host is sending now.

**Tests.** `fast-past-dooms-a-slow-path.py`.
