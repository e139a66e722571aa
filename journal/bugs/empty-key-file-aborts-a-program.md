# An empty key file aborted controllers and store members

**How it showed.** Certificates were renewed by copying over their files. A program that looked while its key or certificate was
empty died of an assertion in gRPC. A tester of the operator's tools found it.

**Cause.** gRPC's watcher passes on whatever it reads.

**Fix.** gRPC watches a copy in memory, which follows the file whenever that is not empty.

**Test.** The script of this name.

**Cost.** One more thread in those programs. A renewal takes up to 100 ms longer.
