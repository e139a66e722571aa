# An empty `--drain` lifted every cordon

**How it showed.** `baton host undrain HOST --drain "$D"` with an empty variable lifted other scripts' cordons too. An empty
`--to` or `--on` meant any host. A tester of the clients found it.

**Cause.** An empty value counted as none.

**Fix.** An empty name, key or directory is refused with status 2.

**Test.** The script of this name.
