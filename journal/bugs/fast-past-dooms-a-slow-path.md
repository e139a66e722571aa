# A fast migration doomed a later one on a slow path

**How it showed.** After one fast migration, an easy VM was stopped eight times on a 10 Mbit/s path, and refused with
`pause_budget`.

**Cause.** A pause was predicted from the best rate that the host had ever sent, on any path. A new path's window began from
the host's rate too. That flooded the slow path, which then lost hundreds of packets where a fresh host's lost five. We saw
this second cause only once a guest had one allowance for all that it loses, and Baton could no longer get by on retries.

**Fix.** A path goes by its own figures. Its window begins as on a host that has sent nothing. Its best rate leaves out the
burst at its start, and no guess exceeds what it last carried with a reservation. With true rates, a throttle of 75% used up
the allowance on three slow rounds, so where rounds are that long it begins at 94%.

**Tests.** `fast-past-dooms-a-slow-path.py`.

**Cost.** Each new path takes a few more round trips to reach its rate.
