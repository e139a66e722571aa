# A sync that failed was never repeated

One host of three had a full disk for a few seconds, in which another was fenced. The fenced host's VM stayed down for good. A tester found it.

A controller asks a voter once for each revision, and the agent forgot the request when its write failed. It now tries again every second,
until the write succeeds or a newer request replaces it.

The reproduction `failed-sync-is-never-repeated` showed it. A full disk [no longer fails a sync](full-disk-blocks-a-fence.md), so
`RepeatsASyncThatFailed` is the test of this fix. It costs nothing.
