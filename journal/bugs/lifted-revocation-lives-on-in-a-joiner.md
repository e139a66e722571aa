# A lifted revocation lived on in the members that had taken it over

**How it showed.** The controller's certificate was revoked on one member by mistake, and the store restarted before the line was taken out.
The two others went on refusing the controller, so the loss of the one stopped every write. A review of
[the fix that caused it](replaced-member-forgets-revocations.md) found it.

**Cause.** What a member took over lasted until it next stopped.

**Fix.** Such a member asks the others every 2 s, and drops a serial number that none of them lists any more. One that does not answer counts
as listing what it last did.

**Test.** The script of this name.

**Cost.** Its etcd restarts, as for any change to the list. Members that do so together stop writes for a second or two.
