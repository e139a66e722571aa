# A false race in gRPC's reactor failed a test now and then

`GrpcTest.WithoutTlsTheCallerIsNobody` failed once under ThreadSanitizer. It reported that `OnDone` deleted a reactor while gRPC's
`InternalBindStream` wrote to it.

The test's reactor finishes at once, so the two can run close together, on different threads. gRPC orders them by a count of
references, inside a library that is not built with the sanitizer.

That one function of gRPC's now has a suppression, as [others have](../thread-sanitizer-and-grpc.md). No test can force the timing.
