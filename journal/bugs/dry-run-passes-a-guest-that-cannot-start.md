# A dry run passed a guest that could not start

**How it showed.** A guest's image was mistyped, so it failed on every host. The dry run exited with 0, and the drain was incomplete. Found by an independent test of the clients.

**Cause.** A drain moves such a VM only if it starts on its destination. The dry run did not look at failed starts.

**Fix.** It names a VM that has not run since a failed start, with that failure.

**Test.** The script of this name.

**Cost.** It also says no if only the present host is at fault, which nothing shows until another has tried.
