# A true fence arrived after the host had come back

An operator fenced a host that was off, as the runbook said, without `--run`. The call was delayed, the host came back,
and its new run was fenced while it ran the VM. The VM ran twice.

A fence without a run meant whichever run was the latest when it arrived, and Baton took the word even for a run that it
could hear.

A fence must now name its run. It is written only over a record that says that the host is unreachable, and waits for
that. If any controller hears the run more than a second after the call arrived, the call is refused; controllers ask
each other to listen.

The script of this name now ends in a usage error, so its control, which names the run, must be refused. See also
`LateRequestTest.AFenceMustNameItsRun` and `NoControllerFencesARunThatAnyCanHear`.

A fence that is given just as the power is cut waits until the host is missed: 2 to 4 s in a small fleet, about 6 s
after a controller has started, and tens of seconds in the largest. A host that was taken over must have its certificate
revoked before it can be fenced.
