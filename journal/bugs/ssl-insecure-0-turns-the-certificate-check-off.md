# `ssl_insecure=0` turned the certificate check off

**How it showed.** A Redfish device with that option sent its password to a service with an untrusted certificate. Found by an independent
test of fencing.

**Cause.** The fence agents store `0` for such a flag, and then test only whether it is present.

**Fix.** `baton-power` leaves out a flag that is off, so stored devices are mended too. `lanplus` is the exception: agents read its value,
and some default to it. It refuses a word that is neither on nor off, flags that contradict each other, and, going by the agent's own
metadata, a flag that cannot be turned off or an `ssh` or `ssl` that would be ignored.

**Test.** The script of this name, and `tests/fencing/test_device_meaning.py`.

**Cost.** A stored device that worked only because it was misread now fails, and says why. A device with such a flag has its agent run twice
for each call.
