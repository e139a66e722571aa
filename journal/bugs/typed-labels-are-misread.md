# Labels with a comment or a space were misread

**How it showed.** In an independent test of typed input, `--set 'kernel=6.1  # pool=batch'` changed the host's pool. A key with a space could be set, but `--remove` left it, and said "Changed".

**Cause.** A comment was seen only where a key was expected. `--remove` takes a list, which spaces separate.

**Fix.** A `#` that stands by itself ends the line; "hall #2" is still a value. `host label --set` refuses a key with a space.
An agent's `--label` and the API still take one, since to refuse it would keep an upgraded agent from starting. Only the API can remove those.

**Test.** `typed-labels-are-misread`.
