# Migrating a VM whose device regrows very fast killed it

**How it showed.** With no fault, a VM with 64 rules that each regrow every millisecond died on its source as soon as it
was migrated, and again at each retry.

**Cause.** Every firing of a timer became a request to the device, whether or not it had answered the last. The queue
grew until the VM's process closed the channel and took the device for dead.

**Fix.** A device has at most one unanswered change from timers. Its timers wait meanwhile, and then fire once, as any
timer does that was held up. All the inputs of one moment reach a device as one request, so that its work is bounded by
the size of its state and not by the number of rules.

The first version of this had a bug of its own. When one request both regrew initial state and freed some of it, the destination
was not told of the freed blocks, and the digests differed. `Stream.ArrivesWholeWhenSeveralChangesComeInOneRequest` shows that.

**Tests.** `regrowth-storm-kills-the-vm.py`; `Timers.WaitForADeviceThatIsStillChangingAndThenFireOnce`.

**Cost.** A simulated device regrows no faster than it can make new state. Regrowths of one moment are declared as one
generation.
