# Labels with a comment or a space were misread

**How it showed.** In an independent test of typed input, `--set 'kernel=6.1  # pool=batch'` changed the host's pool. A key with a space could be set, but `--remove` left it, and said "Changed".

**Cause.** A comment was seen only where a key was expected. `--remove` takes a list, which spaces separate.

**Fix.** A `#` by itself after a label is refused; "hall #2" is still a value. A first version took it for a comment, and an independent test then had
`--label 'hall=East # 2'` drain the other hall too. `host label --set` refuses a key with a space.
An agent's `--label` and the API still take one, since to refuse it would keep an upgraded agent from starting. Only the API can remove those.

**Tests.** `typed-labels-are-misread`, `comment-in-a-selector-widens-a-drain`.
