# A host's own message that was over a bound ended its stream

**How it showed.** One report with a name of 2,000 bytes ended the sender's stream with `INVALID_ARGUMENT`, and with it the writes of
all that host's VMs. The review of security found it. No way is known to make an honest agent send one.

**Cause.** Ending the stream was the controller's only way to say why it had refused a message.

**Fix.** It now drops the message, or only the bad reports of a heartbeat, and sends the reason, which the agent logs. A write that is
dropped is repeated, as any unanswered one is. A bad Hello still ends the stream, which has nothing else on it then.

**Test.** The script of this name. It now also sends a bad change, and checks the reasons and that the stream still serves.
Two tests in `test_a_host_that_was_taken_over.py` demanded the end of the stream. They now demand the reason, and that nothing was stored.

**Cost.** `ControllerMessage` has a new kind, which older agents ignore. A refusal still costs the host as much as a registration.
