# A damaged answer was called a failure

**How it showed.** One bit of a controller's answer was flipped. The command exited with 1, although its migration had started.
A tester of the clients found it.

**Cause.** gRPC reports a TLS record that fails as `UNKNOWN`, and the command line took every status that it did not expect for
a failure.

**Fix.** `UNKNOWN` and `INTERNAL` are unknown outcomes, so the call is repeated with its key. The API's page and the example say
so too.

**Test.** The script of this name.
