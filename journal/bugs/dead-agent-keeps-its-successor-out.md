# An agent that died during its Hello kept its successor out for longer

Seed 94075263 showed it. An agent died while its Hello waited for the store, and its successor on the rebooted machine
was taken for a clone for longer than is allowed.

The controller counted the agent's silence from the Welcome, and not from the agent's last message.

It now counts from the last message. A live agent answers its Welcome at once.

`AnAgentThatDiedWhileItsHelloWaitedForTheStoreIsGivenUpAsSoonAsAnyOther` shows it. An agent whose Hello waited long, and
whose answer is slow too, may have to call again.
