# An outlet that read off kept its check beside a hung BMC

**How it showed.** An independent test of fencing moved a running host's cable, so that its outlet read off, while its Redfish BMC timed out. The outlet never failed its check. The host then hung, and was fenced with its power on.

**Cause.** A method that reads off is excused for two minutes, in case its host has just lost power. Each write of the devices' record began those again, and the BMC's error caused one at every check, since it has the milliseconds that curl waited.

**Fix.** The time begins when a checked method first reads off, or when the host's record changes, and at no write. An error that differs only in its figures is not stored again, so such a BMC is also checked less and less often.

**Test.** `Evidence.AnOutletThatReadsOffUnderARunningHost…`, and the one after it.
