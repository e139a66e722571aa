# A deletion was refused, and then carried out

One controller lost the store for 3 s. `baton vm delete` gave up on it, and was refused at another because the VM was
migrating. After the command had ended, the first controller deleted the VM.

Only a success left a receipt under its idempotency key, so nothing stopped another try of a refused call. And a
controller went on planning a call after its caller had hung up.

A refusal is now written under the key, on condition that the key is unused, before it is sent. The store therefore
decides between any two tries, and each gets the one outcome. A call whose caller has gone is no longer planned.

The script of this name shows it, as do `LateRequestTest.AKeyThatWasRefused...` and `ACallIsNotPlannedAgain...`. The
simulator's operator now has its tries delayed, and neither its checker nor the audit's excuses a refused repeat.

A refusal costs a write, and is `UNAVAILABLE` while the store takes none. A key that was refused stays refused for a
day, so a script needs a new key to ask again. Refusals are kept apart from the audit trail, 400,000 at most.
