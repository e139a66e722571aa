# A watch that was refused stayed silent for ever

**How it showed.** Beyond a controller's limit on watches, `baton migration watch` printed nothing and never ended. A tester of
the clients found it.

**Cause.** It asked the same controller again and again.

**Fix.** It asks the next, and exits with 5 if all refuse for as long as `--timeout`.

**Test.** The script of this name.
