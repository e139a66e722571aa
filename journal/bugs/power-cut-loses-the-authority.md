# A power cut lost the authority's key

**How it showed.** `baton certs` made an authority and exited with 0. The machine then lost power, and the key was empty or
gone. The next command failed, or silently made another authority. A tester of the operator's tools found it.

**Cause.** Nothing was synced.

**Fix.** The authority's key and certificate are synced, with the folders that lead to them, before anything is issued. An
issued certificate is not, since it can be made again.

**Test.** The script of this name.
