# `baton-zone` ignored a revoked serial number

**How it showed.** An independent test of the clients gave `--revoked` a serial number in lower case. The program started, and served that certificate.

**Cause.** Revocations are compared as text, and only the controller checked their spelling.

**Fix.** Both use one check, so the program refuses to start.

**Test.** The script of this name.
